// Command replay executes the history on standard input, and prints every value that managers must agree on: one
// per line, as the height, a label and hexadecimal bytes. It compiles against this release and all earlier ones.
package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"log"
	"os"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// step has the fields of replayStep in history_test.go.
type step struct {
	Genesis           []byte
	Reports           [certificate.ManagerCount][]byte
	Commands, Queries [][]byte
	Reader            [32]byte
	ReloadsSnapshot   bool
}

type replayer struct {
	state  *state.State
	output *bufio.Writer
}

func checkError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	var steps []step
	checkError(gob.NewDecoder(os.Stdin).Decode(&steps))
	r := replayer{output: bufio.NewWriter(os.Stdout)}
	defer func() { checkError(r.output.Flush()) }()
	for _, next := range steps {
		if next.Genesis != nil {
			r.applyGenesis(next.Genesis)
		}
		r.executeBlock(next)
		if next.ReloadsSnapshot {
			var err error
			r.state, err = state.ReadSnapshot(r.writeSnapshot())
			checkError(err)
		}
		for _, encoded := range next.Queries {
			query := &api.Query{}
			checkError(query.UnmarshalVT(encoded))
			r.printValue("QueryResult", api.Encode(r.state.Query(next.Reader, query)))
		}
	}
}

func (r *replayer) printValue(label string, value []byte) {
	fmt.Fprintf(r.output, "%d %s %x\n", r.state.Height(), label, value)
}

func (r *replayer) writeSnapshot() *bytes.Buffer {
	var snapshot bytes.Buffer
	checkError(r.state.WriteSnapshot(&snapshot))
	digest := sha256.Sum256(snapshot.Bytes())
	r.printValue("snapshot-digest", digest[:])
	return &snapshot
}

func (r *replayer) applyGenesis(encoded []byte) {
	trust, err := certificate.NewTrust(encoded)
	checkError(err)
	if r.state == nil {
		r.state, err = state.New(trust)
	} else {
		r.state, err = state.Restore(trust, r.writeSnapshot())
	}
	checkError(err)
}

// decodeInto infers the type of a message, which the two releases declare in different packages.
func decodeInto[T any, M interface {
	*T
	api.Message
}](message *M, encoded []byte) {
	*message = new(T)
	checkError((*message).UnmarshalVT(encoded))
}

func (r *replayer) executeBlock(next step) {
	block := state.Block{Height: r.state.Height() + 1}
	for signer, encoded := range next.Reports {
		if encoded != nil {
			report := state.Report{Signer: signer}
			decodeInto(&report.Body, encoded)
			block.Reports = append(block.Reports, report)
		}
	}
	for _, encoded := range next.Commands {
		if command, err := state.DecodeCommand(r.state.ClusterID(), &api.SignedCommand{Command: encoded}); err == nil {
			block.Commands = append(block.Commands, command)
		} else {
			r.printValue("undecodable-command", encoded)
		}
	}
	after, effects := r.state.Execute(block)
	r.state = after.EnterEpoch(effects.NextManagers)
	for _, encoded := range effects.EncodedResults {
		r.printValue("Result", encoded)
	}
	root, hash := after.AssignmentsRoot(), after.Hash()
	r.printValue("assignments-root", root[:])
	r.printValue("state-hash", hash[:])
}
