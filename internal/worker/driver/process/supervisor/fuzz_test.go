package supervisor

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/samber/lo"
)

// FuzzDecodeCommand does not start the command.
func FuzzDecodeCommand(f *testing.F) {
	f.Add(lo.Must(json.Marshal(Input{&Command{Executable: "/bin/true", Arguments: []string{"true"}, Environment: []string{"A=1"}, StopSignal: 15}})))
	f.Fuzz(func(t *testing.T, input []byte) {
		command, err := decodeCommand(bytes.NewReader(input))
		if err != nil {
			return
		}
		again, err := decodeCommand(bytes.NewReader(lo.Must(json.Marshal(Input{command}))))
		if err != nil || !reflect.DeepEqual(again, command) {
			t.Fatalf("%+v decodes to %+v with the error %v", command, again, err)
		}
	})
}
