package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

type storedReceipt struct {
	sequence  uint64
	commandID certificate.Hash
	// receipt has no checkpoint: the receipts of a block share proof.
	receipt *api.Receipt
	proof   *api.CheckpointProof
}

// sessionReceipts holds the receipts that a session has not acknowledged, by rising sequence number.
type sessionReceipts struct {
	expiresAtMs int64
	stored      []storedReceipt
}

// Block is a committed block.
type Block struct {
	State    *state.State
	Commands []*state.Command
	Effects  *state.Effects
	Proof    *api.CheckpointProof
}

// Commit removes the commands that block executed and sends their receipts, in one message for each subscriber.
func (p *Pool) Commit(block Block, now time.Time) {
	responses := map[Subscriber]*api.ClientResponse{}
	counts := map[Subscriber]resultCounts{}
	hasReceipts := len(block.Proof.GetAncestors()) <= api.MaxProofAncestors
	results := block.Effects.Results
	resultIndex := 0
	p.mutex.Lock()
	p.committed = block.State
	if len(results) > 0 && len(p.entries) > 0 {
		p.blockInterval += (min(now.Sub(p.progressAt), maxForwardDelay) - p.blockInterval) / 4
		p.progressAt = now
	}
	for _, command := range block.Commands {
		// Results are in the order of the commands, some of which produce none.
		if resultIndex == len(results) || certificate.Hash(results[resultIndex].CommandId) != command.ID {
			continue
		}
		receipt := &api.Receipt{
			Result: block.Effects.EncodedResults[resultIndex],
			Path:   block.Effects.ResultsTree.Prove(resultIndex),
		}
		resultIndex++
		if hasReceipts {
			p.storeReceipt(command, receipt, block.Proof)
		}
		removed := p.remove(command, now)
		if removed == nil || removed.command.ID != command.ID {
			continue
		}
		if len(removed.subscribers) > 0 {
			counts[removed.subscribers[0]] = counts[removed.subscribers[0]].addResult(results[resultIndex-1].Code)
		}
		for _, subscriber := range removed.subscribers {
			response := responses[subscriber]
			if response == nil {
				response = &api.ClientResponse{}
				responses[subscriber] = response
			}
			switch {
			case !hasReceipts:
				response.ExecutedCommands = append(response.ExecutedCommands, command.ID[:])
			case response.Receipts == nil:
				response.Receipts = &api.ReceiptBatch{Checkpoint: block.Proof, Receipts: []*api.Receipt{receipt}}
			default:
				response.Receipts.Receipts = append(response.Receipts.Receipts, receipt)
			}
		}
	}
	for _, evicted := range block.Effects.EvictedResults {
		p.evictReceipt(evicted)
	}
	p.mutex.Unlock()
	for subscriber, response := range responses {
		subscriber.Send(response)
		if counter, isCounter := subscriber.(ResultCounter); isCounter {
			counter.CountResults(counts[subscriber].applied, counts[subscriber].rejected)
		}
	}
}

type resultCounts struct{ applied, rejected int }

func (c resultCounts) addResult(code api.ResultCode) resultCounts {
	if code == api.ResultCode_RESULT_CODE_APPLIED {
		c.applied++
	} else {
		c.rejected++
	}
	return c
}

func (p *Pool) storeReceipt(command *state.Command, receipt *api.Receipt, proof *api.CheckpointProof) {
	receipts := p.receipts[command.Session]
	if receipts == nil {
		receipts = &sessionReceipts{expiresAtMs: command.Body.SessionExpiresAtMs}
		p.receipts[command.Session] = receipts
	}
	receipts.dropThrough(command.Body.AcknowledgedSequence)
	receipts.stored = append(receipts.stored, storedReceipt{command.Body.Sequence, command.ID, receipt, proof})
}

func (r *sessionReceipts) dropThrough(sequence uint64) {
	for len(r.stored) > 0 && r.stored[0].sequence <= sequence {
		r.stored[0] = storedReceipt{}
		r.stored = r.stored[1:]
	}
}

// evictReceipt follows the state's eviction of a result, so that the state's quotas bound the receipts too.
func (p *Pool) evictReceipt(evicted state.EvictedResult) {
	if receipts := p.receipts[evicted.Session]; receipts != nil {
		if receipts.dropThrough(evicted.Sequence); len(receipts.stored) == 0 {
			delete(p.receipts, evicted.Session)
		}
	}
}

func (p *Pool) findReceipt(command *state.Command) *storedReceipt {
	receipts := p.receipts[command.Session]
	if receipts == nil {
		return nil
	}
	index, found := slices.BinarySearchFunc(receipts.stored, command.Body.Sequence, func(stored storedReceipt, sequence uint64) int {
		return cmp.Compare(stored.sequence, sequence)
	})
	if !found || receipts.stored[index].commandID != command.ID {
		return nil
	}
	return &receipts.stored[index]
}

// RespondToExecuted sends subscriber the receipts of those commands that have been executed, and returns the others.
// The commands need not be verified, because a receipt is sent only for the ID that was executed.
func (p *Pool) RespondToExecuted(commands []*state.Command, subscriber Subscriber) (unexecuted []*state.Command) {
	var executed []*state.Command
	p.mutex.Lock()
	for _, command := range commands {
		if p.committed != nil && p.committed.Classify(command) == state.Executed {
			executed = append(executed, command)
		} else {
			unexecuted = append(unexecuted, command)
		}
	}
	responses := p.buildRepeatedResponses(executed)
	p.mutex.Unlock()
	for _, response := range responses {
		subscriber.Send(response)
	}
	return unexecuted
}

// buildRepeatedResponses responds to commands that arrived after their execution.
func (p *Pool) buildRepeatedResponses(executed []*state.Command) []*api.ClientResponse {
	var responses []*api.ClientResponse
	var withoutReceipt [][]byte
	for _, command := range executed {
		stored := p.findReceipt(command)
		if stored == nil {
			if _, acknowledged := p.committed.GetSessionProgress(command.Session); command.Body.Sequence > acknowledged {
				withoutReceipt = append(withoutReceipt, command.ID[:])
			}
			continue
		}
		if len(responses) == 0 || responses[len(responses)-1].Receipts.Checkpoint != stored.proof {
			responses = append(responses, &api.ClientResponse{Receipts: &api.ReceiptBatch{Checkpoint: stored.proof}})
		}
		batch := responses[len(responses)-1].Receipts
		batch.Receipts = append(batch.Receipts, stored.receipt)
	}
	if len(withoutReceipt) > 0 {
		responses = append(responses, &api.ClientResponse{ExecutedCommands: withoutReceipt})
	}
	return responses
}
