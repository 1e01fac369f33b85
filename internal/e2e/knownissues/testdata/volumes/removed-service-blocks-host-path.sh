#!/bin/bash
# A removed service had a writable bind mount of /srv. An unrelated new service with that path never starts.
# TRIGGER=global (default): the removed service was global. TRIGGER=worker: it had one replica, and its worker is removed too.
# CONTROL=1: the removed service had no mount.
. "$(dirname "$0")/lib.sh"
start_cluster w1 w2
for service in old_agent new_web; do quorate grant add $service bind:/srv >/dev/null || fail_setup "cannot grant the mount"; done
mounts='"/srv:/logs"' placement='{mode: global}'
! is_control || mounts=
[ "${TRIGGER:-global}" = global ] || placement='{placement: {constraints: ["node.hostname==w2"]}}'
echo "services: {agent: {image: \"$IMAGE\", command: /ledger idle, volumes: [$mounts], deploy: $placement}}" | deploy_stack old || fail_setup "cannot deploy the stack"
quorate stack rm old >>deploy.log 2>&1 || fail_setup "cannot remove the stack"
[ "${TRIGGER:-global}" = global ] || { quorate node drain w2 && quorate node rm --force w2; } >>deploy.log 2>&1 || fail_setup "cannot remove w2: $(tail -n 1 deploy.log)"
echo "services: {web: {image: \"$IMAGE\", command: /ledger serve, volumes: [\"/srv:/logs\"]}}" | deploy_stack new --detach || fail_setup "cannot deploy the stack"
wait_until 40 find_container new_web && report_success "new_web runs"
report_bug "$(quorate service ps new_web | tail -n 1 | tr -s ' ')"
