package containers

import "testing"

func TestRestoredStackHasItsVolumeDataConfigAndSecret(t *testing.T) {
	f := newFixture(t, 2)
	f.pushImage("ledger:1", "1")
	f.writeFile("password.txt", "secret-value\n")
	f.writeFile("settings.txt", "config-value\n")
	deployStack := func(steps, replicas string) {
		f.writeFile("stack.yaml", `
services:
  db:
    {image: 'REGISTRY/ledger:1', command: [`+steps+`, wait], deploy: {replicas: `+replicas+`},
     volumes: ['data:/data'], secrets: [password], configs: [settings]}
volumes: {data: {}}
secrets: {password: {file: password.txt}}
configs: {settings: {file: settings.txt}}`)
		f.expectSuccess("stack deploy -c stack.yaml ledger", "")
	}
	deployStack("write=/data/row", "1")
	// Without a replica, no task has printed the files before the restore.
	deployStack("read=/data/row, read=/run/secrets/password, read=/settings", "0")
	f.expectSuccess("stack rm ledger", "ledger_password")
	f.expectSuccess("stack restore ledger", "ledger_password")
	f.expectSuccess("service scale ledger_db=1", "")
	f.waitForOutput("service logs ledger_db", "(?s)written.*secret-value.*config-value")
}
