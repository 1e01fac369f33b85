package state

import (
	"bytes"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/table"
)

// stateRules lists the methods of State that an earlier feature level replaces. Call them through getRules, which returns
// the State itself at the current level.
type stateRules interface {
	isBounded(operator *api.Operator) bool
	getBlockByteBudget(signer certificate.PublicKey) int
	updateSignerRecords(commands []*Command)
	evictResults(effects *Effects)
	getMaxReportConditions() int

	captureFields(definition *operationDefinition[*api.Operation], target string) func() []field
	chargeEvent(signer certificate.PublicKey, queued queuedEvent)
	storeEvents()
	queryEvents(archive history.Archive, reader authority, query *api.Query, result *api.QueryResult) error

	listTables() []hashedTable
	readTables(reader *table.Reader)
	sealHistory(changes []orchestrator.TaskChange, hasher *bytes.Buffer) []*history.Segment
	hashHistory()
	writeHistory(writer *table.Writer)
}
