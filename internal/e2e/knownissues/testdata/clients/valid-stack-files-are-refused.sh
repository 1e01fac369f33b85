#!/bin/bash
# Four stacks that 0.3.0 loads. No cluster is needed. CONTROL=1 loads only the included file.
set -u
quorate=$(realpath "$1")/quorate; directory=$(mktemp -d) && cd "$directory" || exit 2
trap 'rm -rf "$directory"' EXIT
exit_code=0
check_load() { local name=$1; shift; "$quorate" stack config "$@" >/dev/null && echo "$name: loads" || { echo "FAULT: $name: refused"; exit_code=1; }; }
printf 'services: {db: {image: x, volumes: ["data:/data"], ports: ["80:80"]}}\nvolumes: {data: {name: shared}}\n' >db.yml
[ "${CONTROL:-0}" = 1 ] && { check_load control -c db.yml; exit $exit_code; }
echo 'include: [db.yml]' >base.yml; echo 'services: {db: {image: y}}' >db-production.yml; echo 'include: [db-production.yml]' >production.yml
check_load "a: override file with an include" -c base.yml -c production.yml
for name in a b; do printf "include: [db.yml]\nservices: {$name: {image: x, volumes: ['data:/d']}}\nvolumes: {data: }\n" >$name.yml; done
echo 'include: [a.yml, b.yml]' >diamond.yml
check_load "b: two files include and repeat one volume" -c diamond.yml
for name in p q r; do echo "UNUSED=$name" >$name.env; done
echo 'include: [{path: db.yml, env_file: p.env}, {path: db.yml, env_file: q.env}, {path: db.yml, env_file: r.env}]' >three.yml
check_load "c: three equal definitions" -c three.yml
echo 'services: {a: {image: x, volumes: ["/srv/app:/app"], environment: {PYTHONPATH: "/lib:/app:."}}}' >python.yml
check_load "d: search path beside a bind mount" -c python.yml
exit $exit_code
