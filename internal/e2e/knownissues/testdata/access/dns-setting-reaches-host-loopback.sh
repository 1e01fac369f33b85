#!/bin/bash
# SEC-12: a container without a grant must not reach a server that listens only on the worker's loopback, and that the worker's
# resolv.conf does not name. Its spec has the DNS server 0.0.0.0. In the control, that is 127.0.0.1.
GO_PROGRAMS=probe
. "$(dirname "$0")/lib.sh"
start_managers
create_container_worker 1
run_on_worker 1 probe serve-dns 127.0.0.1:53 >dns.log 2>&1 &
add_operator shop --role deployer --prefix shop
server=0.0.0.0
! is_control || server=127.0.0.1
run_as shop service create --quiet --name shop-web --no-resolve-image --dns "$server" "$IMAGE" /probe serve shop ||
	report_success "no container runs with the DNS server $server"
response=$(run_in_service shop-web /probe lookup marker.test)
! grep -q 192.0.2.77 <<<"$response" || report_fault "a container without a grant got the response $response from the server on the worker's 127.0.0.1:53"
report_success "the container did not reach the server on the worker's loopback"
