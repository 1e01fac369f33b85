#!/bin/bash
# NET-19: A worker whose tunnel is blocked becomes impaired only if at least two peers are silent. In a cluster with two container
# workers it stays ready, and gets tasks that nothing can reach. CONTROL=1 has three workers.
. "$(dirname "$0")/lib.sh"
is_control && start_cluster 3 || start_cluster 2
require_service client --network back "${ON_W1[@]}" -- serve
run_on_worker 2 sh -c 'iptables -I INPUT -p udp --dport 7406 -j DROP' || fail_setup "cannot block the port"
is_impaired() { quorate node ls | grep -Eq '^w2 .*impaired'; }
wait_until 35 is_impaired && report_success "w2 is impaired"
create_service web --network back --replicas 2 -- serve
quorate node ls
report_fault "35 s after its tunnel was blocked, w2 is ready and has got $(run_docker 2 ps -q | wc -l) new tasks of a service network"
