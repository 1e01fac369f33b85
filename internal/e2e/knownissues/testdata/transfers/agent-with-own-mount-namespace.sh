#!/bin/bash
# The agent has a mount namespace of its own, as with systemd's ProtectHome=. CONTROL=1 shares the engine's.
. "$(dirname "$0")/lib.sh"
is_control || eval "$(declare -f start_agent | sed 's/ quorate worker/ unshare --mount --propagation slave quorate worker/')"
start_cluster 1
quorate grant add web host-network >/dev/null
create_service web --detach --network host -- serve
wait_until 25 "$PROBE" get http://10.88.0.11/ && report_success "the host-network task responds"
quorate node ls; quorate service ps web; tail -5 w1/agent.log
report_fault "the host-network task does not start"
