#!/bin/bash
# One deploy transfers the volume from `app` to the new service `db`. The update of `app` fails, and is rolled back automatically.
# TRIGGER=pull (default): its image does not exist. `db` then starts on an empty volume, and stays there after the corrected deploy.
# TRIGGER=crash: its new task exits. The rollback starts `app` on the volume while `db` writes it.
# CONTROL=1: the update of `app` succeeds.
. "$(dirname "$0")/lib.sh"
# print_transfer IMAGE MODE
print_transfer() {
	cat <<YAML
volumes: {data: {}}
services:
  app: {image: "$1", command: /ledger $2, deploy: {update_config: {failure_action: rollback, monitor: 10s}}}
  db: {image: "$IMAGE", command: /ledger serve, volumes: ["data:/data"]}
YAML
}
start_cluster w1
deploy_stack shop <<YAML || fail_setup "cannot deploy the stack: $(tail -n 1 deploy.log)"
volumes: {data: {}}
services:
  app: {image: "$IMAGE", command: /ledger serve, volumes: ["data:/data"], ports: ["8080:80"]}
YAML
append_records w1 record 10
create_worker w2
if is_control; then
	print_transfer "$IMAGE" idle
elif [ "${TRIGGER:-pull}" = pull ]; then
	print_transfer localhost:1/ledger:typo idle
else
	print_transfer "$IMAGE" check
fi | deploy_stack shop
echo "the transfer exited with $?"
sleep 15
print_transfer "$IMAGE" idle | deploy_stack shop
deploy_exit_code=$?
wait_until 20 find_container shop_db || report_success "shop_db waits"
quorate service ps shop_app | cut -c1-220
quorate service ps shop_db | cut -c1-220
missing_count=$(count_missing_records shop_db) || fail_setup "cannot read the records"
overlap_count=$(cat w?/disk/docker/volumes/shop_data/_data/overlaps 2>/dev/null | wc -l)
result="the corrected deploy exited with $deploy_exit_code; shop_db runs on $(find_machine shop_db) and lacks $missing_count of 10 acknowledged records; $overlap_count tasks started beside another writer"
[ "$missing_count$overlap_count" = 00 ] || report_bug "$result"
report_success "$result"
