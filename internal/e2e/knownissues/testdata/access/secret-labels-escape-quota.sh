#!/bin/bash
# SEC-6: a key with a prefix gets a quarter of the 256 MiB for secrets. It stores 140 secrets of one byte with 512 KiB of labels each.
# In the control, the same amount is in the values.
. "$(dirname "$0")/lib.sh"
start_managers
add_operator shop --role deployer --prefix shop
labels=()
if is_control; then
	head -c 512000 /dev/zero >value
else
	printf x >value
	for index in $(seq 128); do labels+=(--label "key$index=$(head -c 3072 /dev/urandom | base64 -w0)"); done
fi
for index in $(seq 140); do
	run_as shop secret create "${labels[@]}" "shop-$index" value >/dev/null
	case $? in
	0) ;;
	3) report_success "secret $index was rejected" ;;
	*) fail_setup "cannot create secret $index" ;;
	esac
done
require_success quorate backup create cluster.backup
size_mib=$(($(stat -c %s cluster.backup) >> 20))
[ "$size_mib" -le 65 ] || report_fault "the secrets of a key with a quota of 64 MiB take $size_mib MiB of the state, and none was rejected"
report_success "the state has $size_mib MiB"
