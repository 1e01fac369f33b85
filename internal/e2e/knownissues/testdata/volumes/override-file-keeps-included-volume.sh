#!/bin/bash
# A later -c file must replace a top-level volume as a whole (docs/stacks.md, "Override files"). CONTROL=1 omits the include.
source "$(dirname "$0")/lib.sh"
start_cluster w1
cat >db.yml <<END
services:
  db: {image: "$IMAGE", command: [/ledger, serve], volumes: ["data:/data"]}
volumes:
  data: {name: production-data}
END
echo 'include: [db.yml]' >base.yml
is_control && cp db.yml base.yml
echo 'volumes: {data: {}}' >staging.yml
get_volume() { local machine id; read -r machine id < <(find_container "$1") && run_docker "$machine" inspect -f '{{range .Mounts}}{{if eq .Destination "/data"}}{{.Name}}{{end}}{{end}}' "$id"; }
# With OLD_BIN_DIR, the earlier CLI deploys the same files first.
if [ -n "${OLD_BIN_DIR:-}" ]; then
	"$OLD_BIN_DIR/quorate" stack deploy -q --no-resolve-image -c base.yml -c staging.yml staging || fail_setup "first deploy"
	echo "after the earlier CLI's deploy: $(get_volume staging_db)"
fi
quorate stack deploy -q --no-resolve-image -c base.yml -c staging.yml staging || fail_setup "deploy"
volume=$(get_volume staging_db) || fail_setup "no container"
[ "$volume" = staging_data ] || report_bug "staging_db mounts $volume, expected staging_data"
report_success "staging_db mounts $volume"
