package state

import (
	"bytes"
	"encoding/binary"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/table"
)

type resultTable = table.Table[string, *api.Result]

// resultIndex finds the keys of stored results by command ID and by age. Nearly every result is acknowledged within a
// second, so it enters the maps only if it is still stored once maxRecentResults newer ones exist.
type resultIndex struct {
	// recent lists the results that the maps lack. It also has those that have been deleted since.
	recent table.Tail[recentResult]
	// keysByAge is keyed by encodeAgeKey.
	keysByCommand, keysByAge table.Map[string, string]
}

type recentResult struct {
	resultKey       string
	commandIDPrefix [8]byte
}

func getCommandIDPrefix(commandID []byte) (prefix [8]byte) {
	copy(prefix[:], commandID)
	return prefix
}

// encodeAgeKey returns the key of a result in keysByAge: its signer, its height and its index in the block.
func encodeAgeKey(resultKey string, result *api.Result) string {
	key := append(make([]byte, 0, signerEnd-signerOffset+12), resultKey[signerOffset:signerEnd]...)
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, result.Height), result.Index))
}

func (x *resultIndex) fork() resultIndex {
	return resultIndex{recent: x.recent, keysByCommand: x.keysByCommand.Fork(), keysByAge: x.keysByAge.Fork()}
}

func (x *resultIndex) addResult(results *resultTable, resultKey string, result *api.Result) {
	if x.recent.Len() == maxRecentResults {
		x.indexIfStored(results, x.recent.Get(0).resultKey)
	}
	x.recent = x.recent.Append(recentResult{resultKey, getCommandIDPrefix(result.CommandId)}, maxRecentResults)
}

func (x *resultIndex) indexIfStored(results *resultTable, resultKey string) {
	if result, found := results.Get(resultKey); found {
		x.keysByCommand.Set(string(result.CommandId), resultKey)
		x.keysByAge.Set(encodeAgeKey(resultKey, result), resultKey)
	}
}

// indexRecentResults makes the maps complete.
func (x *resultIndex) indexRecentResults(results *resultTable) {
	for position := range x.recent.Len() {
		x.indexIfStored(results, x.recent.Get(position).resultKey)
	}
	x.recent = table.Tail[recentResult]{}
}

func (x *resultIndex) deleteResult(resultKey string, result *api.Result) {
	if x.keysByCommand.Delete(string(result.CommandId)) {
		x.keysByAge.Delete(encodeAgeKey(resultKey, result))
	}
}

// findKey returns the key in results of the result of the command with commandID.
func (x *resultIndex) findKey(results *resultTable, commandID []byte) (resultKey string, found bool) {
	prefix := getCommandIDPrefix(commandID)
	for position := range x.recent.Len() {
		candidate := x.recent.Get(position)
		if candidate.commandIDPrefix != prefix {
			continue
		}
		if result, isStored := results.Get(candidate.resultKey); isStored && bytes.Equal(result.CommandId, commandID) {
			return candidate.resultKey, true
		}
	}
	return x.keysByCommand.Get(string(commandID))
}
