#!/usr/bin/env python3
"""One stack is deployed from two files in turn. CONTROL=1 omits the deploy of the second file."""
from cluster import *

def check_fault(cluster):
    cluster.start_all()
    cluster.write_file("password", "1")
    cluster.write_file("db.yml", 'services: {db: {image: x, secrets: [pw]}}\nsecrets: {pw: {file: password}}\n')
    cluster.write_file("web.yml", 'services: {web: {image: x, secrets: [pw]}}\nsecrets: {pw: {external: true, name: app_pw}}\n')
    cluster.run_cli("stack", "deploy", "-d", "-c", "db.yml", "app")
    if not IS_CONTROL:
        cluster.run_cli("stack", "deploy", "-d", "-c", "web.yml", "app")
    result = cluster.run_cli("stack", "deploy", "-d", "-c", "db.yml", "app", check=False)
    return result.returncode != 0, f"the second deploy of db.yml exited with {result.returncode}: {result.stderr}"

run_reproduction(check_fault)
