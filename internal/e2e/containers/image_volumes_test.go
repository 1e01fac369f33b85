package containers

import (
	"fmt"
	"regexp"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestDataAtAVolumePathOfTheImageOutlastsItsTask(t *testing.T) {
	f := newFixture(t, 2)
	lo.Must(f.registry.PushProgram("db:1", v1.Config{Volumes: map[string]struct{}{"/data": {}}, Labels: map[string]string{"test": f.directory}}))
	deployStack := func(step, expectedPattern string) {
		f.writeFile("stack.yaml", "services: {db: {image: 'REGISTRY/db:1', command: ["+step+", wait]}}")
		f.expectSuccess("stack deploy -c stack.yaml shop", expectedPattern)
	}
	deployStack("write=/data/row", `each replica keeps "/data"`)
	containerIDs := f.listContainerIDs()
	deployStack("write=/data/row", "")
	require.Equal(t, containerIDs, f.listContainerIDs(), "an unchanged deploy has replaced the task")
	deployStack("read=/data/row", "")
	f.waitForOutput("service logs shop_db", "written")

	f.expectSuccess("service create --name records REGISTRY/db:1 write=/data/row wait", `each replica keeps "/data"`)
	f.expectSuccess("service update --detach --args read=/data/row records", "")
	f.waitForOutput("service logs records", "written")
}

func TestTaskWithAnUnprotectedVolumePathFailsBeforeItRuns(t *testing.T) {
	f := newFixture(t, 1)
	pinned := lo.Must(f.registry.PushProgram("db:1", v1.Config{Volumes: map[string]struct{}{"/data": {}}, Labels: map[string]string{"test": f.directory}}))
	for name, image := range map[string]string{"db": "REGISTRY/db:1", "pinned": pinned} {
		f.expectSuccess("service create --detach --no-resolve-image --name "+name+" "+image+" wait", "")
		f.waitForOutput("service ps "+name, `the image declares VOLUME "/data"`)
	}
	require.Empty(t, f.listContainerIDs())
	f.expectSuccess("service update --no-resolve-image --mount-add src=db_data,dst=/data db", "")
	f.expectSuccess("service create --mode replicated-job --no-resolve-image --name once REGISTRY/db:1 exit=0", "")
}

func TestRenamedServiceStatesTheVolumeOfItsImage(t *testing.T) {
	f := newFixture(t, 2)
	lo.Must(f.registry.PushProgram("db:1", v1.Config{Volumes: map[string]struct{}{"/data": {}}, Labels: map[string]string{"test": f.directory}}))
	f.writeFile("stack.yaml", "services: {db: {image: 'REGISTRY/db:1', command: [write=/data/row, wait]}}")
	f.expectSuccess("stack deploy -c stack.yaml office", "")
	const renamed = "services: {records: {image: 'REGISTRY/db:1', command: [read=/data/row, wait]%s}}"
	f.writeFile("stack.yaml", fmt.Sprintf(renamed, ""))
	volume := api.FormatImageVolumeName("office_db", "/data")
	f.expectFailure("stack deploy --prune -c stack.yaml office", regexp.QuoteMeta(volume))
	f.writeFile("stack.yaml", fmt.Sprintf(renamed, ", volumes: [{type: volume, target: /data, x-quorate: {volume: '"+volume+"'}}]"))
	f.expectSuccess("stack deploy --prune -c stack.yaml office", "")
	f.waitForOutput("service logs office_records", "written")

	containerIDs := f.listContainerIDs()
	f.writeFile("stack.yaml", fmt.Sprintf(renamed, ""))
	f.expectSuccess("stack deploy -c stack.yaml office", "unchanged")
	f.expectContainers(containerIDs)
}
