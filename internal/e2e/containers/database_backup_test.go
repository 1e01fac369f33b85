package containers

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestDatabaseBackupPageRunsAsWritten(t *testing.T) {
	page, err := os.ReadFile("../../../docs/database-backup.md")
	require.NoError(t, err)
	binaryDirectory := findPostgres(t)
	runner := pageRunner{fixture: newFixture(t, 2)}
	image, err := buildPostgresImage(binaryDirectory, filepath.Join(binaryDirectory, "pg_dump"), filepath.Join(binaryDirectory, "pg_restore"),
		filepath.Join(binaryDirectory, "psql"), "/bin/sh", "/bin/cat", "/bin/date", "/bin/mv")
	require.NoError(t, err)
	lo.Must(runner.registry.PushImage("postgres:17", image))
	runner.writeFile("password.txt", "example")
	blocks := blockPattern.FindAllStringSubmatch(string(page), -1)
	require.Len(t, blocks, 2)
	// A scheduled run would make the page's `job run` fail as an overlap, if the test ran at that time.
	runner.writeFile("shop.yml", strings.Replace(imagePattern.ReplaceAllString(blocks[0][2], "image: REGISTRY/$1"), "0 2 * * *", "0 2 29 2 *", 1))
	runner.runConsoleBlock(strings.Replace(blocks[1][2], "0 2 * * *", "0 2 29 2 *", 1))
	runner.checkRestoreProcedure(t)

	runner.expectSuccess("service scale shop_db=0", "")
	runner.expectSuccess("service update --restart-condition none shop_backup", "the next run is at")
	runner.expectFailure("job run shop_backup", "run 3 of job shop_backup failed: 1 of 1 replicas failed: .* exited with code 1")
}
