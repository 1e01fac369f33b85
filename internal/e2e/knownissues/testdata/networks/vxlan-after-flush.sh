#!/bin/bash
# NET-13: With `--tunnel vxlan`, the filter of source addresses is in the host's table. Between a flush of the rule
# set and its repair, datagrams from the managers' host, with that host's own address, reach a task. CONTROL=1 omits the flush.
. "$(dirname "$0")/lib.sh"
start_cluster 2
quorate network update --tunnel vxlan >/dev/null || fail_setup "cannot select VXLAN"
require_service db --network private "${ON_W1[@]}" -- serve
require_service app --network private "${ON_W2[@]}" -- serve
wait_until 15 run_in_service app /probe get http://db || fail_setup "db is unreachable"
# The identifier and the MAC address follow from the worker's public key, which every manager has.
address=$(get_task_address db)
for router in /run/quorate-network/*/router; do
	nsenter --net="$router" ip route show table all | grep -q "^$address " && identity=$(nsenter --net="$router" ip -d -j link show type vxlan | jq -r '.[0] | "\(.linkinfo.info_data.id) \(.address)"')
done
count_datagrams() { run_in_service db /probe read /proc/net/snmp | awk '/^Udp: [0-9]/ {print $2}'; }
python3 - $identity "$(get_task_address app)" "$address" <<'PYTHON' &
import socket, struct, sys, time
identifier, mac, source, destination = sys.argv[1:]
header = struct.pack("!BBHHHBBH4s4s", 0x45, 0, 32, 0, 0, 64, 17, 0, socket.inet_aton(source), socket.inet_aton(destination))
checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
packet = header[:10] + struct.pack("!H", checksum) + header[12:] + struct.pack("!4H", 4000, 90, 12, 0) + b"test"
frame = struct.pack("!II", 1 << 27, int(identifier) << 8) + bytes.fromhex(mac.replace(":", "") + "020000000001" + "0800") + packet
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for _ in range(1000):
    sender.sendto(frame, ("10.88.0.11", 7404))
    time.sleep(0.01)
PYTHON
sender_pid=$!
sleep 2
[ "$(count_datagrams)" = 0 ] || report_fault "db received datagrams without a flush"
for _ in 1 2 3; do is_control || run_on_worker 1 nft flush ruleset; sleep 2.3; done
wait "$sender_pid" || fail_setup "the sender failed"
[ "$(count_datagrams)" = 0 ] && report_success "db received none of 1,000 datagrams"
report_fault "db received $(count_datagrams) of 1,000 datagrams from the managers' host around three flushes"
