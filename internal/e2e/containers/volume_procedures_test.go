package containers

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// readVolumeProcedures returns the content of each example of the page.
func readVolumeProcedures(t *testing.T) []string {
	page, err := os.ReadFile("../../../docs/internals/volume-procedures.md")
	require.NoError(t, err)
	blocks := lo.Map(blockPattern.FindAllStringSubmatch(string(page), -1), func(match []string, _ int) string { return match[2] })
	require.Len(t, blocks, 5)
	return blocks
}

func TestAdoptedVolumeIsCopiedIntoTheStoreAsWritten(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	f, _, machines := startMachines(t, 1, testcluster.Options{})
	runner, blocks := pageRunner{fixture: f}, readVolumeProcedures(t)
	adopted := lo.Must(machines[0].engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: "shop_data"})).Volume.Mountpoint
	require.NoError(t, os.WriteFile(filepath.Join(adopted, "rows"), []byte("written under Swarm"), 0o600))
	for _, path := range []string{adopted, filepath.Join(adopted, "rows")} {
		require.NoError(t, os.Chown(path, 70, 70))
	}
	f.pushBusybox()
	swarmPage := lo.Must(os.ReadFile("../../../docs/from-swarm.md"))
	runner.writeStackFile(blockPattern.FindStringSubmatch(string(swarmPage))[2])
	f.expectSuccess("grant add shop_db external-volume:shop_data", "")
	f.expectSuccess("stack deploy -c stack.yml shop", "")

	runner.writeStackFile(strings.Replace(blocks[0], "image: busybox:1", `"image": REGISTRY/busybox`, 1))
	runner.runConsoleBlock(blocks[1])
	runner.writeStackFile(blocks[2])
	runner.runConsoleBlock(blocks[3])
	f.expectSuccess("volume rm shop_data", "")

	copies := lo.Must(filepath.Glob(machines[0].getStoreDirectory() + "/*/data/rows"))
	require.Len(t, copies, 1)
	for _, path := range []string{copies[0], filepath.Join(adopted, "rows")} {
		require.Equal(t, "written under Swarm", string(lo.Must(os.ReadFile(path))))
		for _, owned := range []string{path, filepath.Dir(path)} {
			require.EqualValues(t, 70, lo.Must(os.Stat(owned)).Sys().(*syscall.Stat_t).Uid, owned)
		}
	}
}

// checkRestoreProcedure follows a run of the nightly backup, and restores a dump into a database that has lost its volume.
func (f *fixture) checkRestoreProcedure(t *testing.T) {
	runStatement := func(statement, pattern string) {
		f.expectExitCode("quorate task exec shop_db.1 psql -h 127.0.0.1 -U postgres -XAtc '"+statement+"'", 0, pattern)
	}
	runStatement("create table entries as select 7 as id", "")
	f.expectSuccess("job run shop_backup", "")
	output, _ := f.runCommand("service logs --raw shop_backup")
	dumpPath := lo.LastOrEmpty(strings.Fields(output))
	script := strings.NewReplacer("$ quorate", "quorate", "postgres:17", "REGISTRY/postgres:17", "/backups/Mon.dump", dumpPath).Replace(readVolumeProcedures(t)[4])
	for _, damage := range []func(){
		func() { runStatement("update entries set id = 8", "") },
		func() { f.expectSuccess("volume move shop_data/1 --without-data", "") },
	} {
		damage()
		f.expectExitCode("set -e\n"+script, 0, "")
		runStatement("select id from entries", "^7\n$")
	}
}
