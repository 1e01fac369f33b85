#!/bin/bash
# NET-18: A new service gets the virtual address of the service that was removed last. A client that has kept the address, as nginx and
# connected UDP sockets do, then sends its requests to the wrong service. CONTROL=1 removes no service.
. "$(dirname "$0")/lib.sh"
start_cluster 1
require_service proxy --network back -- serve
require_service orders --network back -- serve
address=$(run_in_service proxy /probe lookup orders) || fail_setup "orders does not resolve"
is_control || quorate service rm orders >/dev/null 2>&1 || fail_setup "cannot remove orders"
require_service admin-console --network back -- serve
is_control || require_service orders --network back -- serve
sleep 1
response=$(run_in_service proxy /probe get "http://$address")
[[ $response == *admin-console* ]] && report_fault "$address was the address of orders a few seconds ago, and now leads to: $response"
report_success "$address: $response"
