package check

import (
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/history"
)

// verifyProofs returns the checkpoints that the recorded proofs show to be final.
func (c *checker) verifyProofs() map[history.ID]*certificate.Checkpoint {
	trust := c.Trust
	checkpoints := map[history.ID]*certificate.Checkpoint{}
	for s, record := range c.listRecords(history.KindReplay) {
		var err error
		switch {
		case record.Trust != nil:
			var chain api.TrustChain
			if err = chain.UnmarshalVT(record.Trust); err == nil {
				var extended *certificate.Trust
				if extended, err = trust.Extend(chain.Reconfigurations...); err == nil {
					trust = extended
				}
			}
		case record.Proof != nil:
			var checkpoint certificate.Checkpoint
			if checkpoint, err = verifyProof(trust, record.Proof); err == nil {
				checkpoints[history.NewCheckpointID(&checkpoint)] = &checkpoint
			}
		}
		if err != nil {
			c.addViolation(RuleReceipt, "%s accepted a certificate that does not verify: %v", s.Name, err)
		}
	}
	return checkpoints
}

func verifyProof(trust *certificate.Trust, encoded []byte) (certificate.Checkpoint, error) {
	var proof api.CheckpointProof
	if err := proof.UnmarshalVT(encoded); err != nil {
		return certificate.Checkpoint{}, err
	}
	claimed, err := certificate.DecodeCheckpoint(proof.Certificate.GetCheckpoint())
	if err != nil {
		return certificate.Checkpoint{}, err
	}
	managers, err := trust.GetManagers(claimed.Epoch)
	if err != nil {
		return certificate.Checkpoint{}, err
	}
	return managers.VerifyCheckpointProof(&proof)
}

func verifyReceipt(sent *command, checkpoint *certificate.Checkpoint) error {
	if checkpoint == nil {
		return errors.New("no valid certificate covers its checkpoint")
	}
	var receipt api.Receipt
	if err := receipt.UnmarshalVT(sent.Receipt); err != nil {
		return err
	}
	result, err := certificate.VerifyResult(checkpoint, &receipt)
	if err != nil {
		return err
	}
	if history.NewID(result.CommandId) != sent.ID || result.Code != sent.Code || result.Index != sent.Index ||
		result.Height != sent.Height || checkpoint.Height != sent.Height {
		return fmt.Errorf("it proves another result: %v", result)
	}
	return nil
}

// checkReceipts verifies each recorded receipt, and that no two results share a position.
func (c *checker) checkReceipts() {
	checkpoints := c.verifyProofs()
	type position struct {
		height uint64
		index  uint32
	}
	owners := map[position]*command{}
	for _, sent := range c.commands {
		if (sent.Status == history.StatusApplied) != (sent.Code == api.ResultCode_RESULT_CODE_APPLIED) {
			c.addViolation(RuleReceipt, "%v is %s with the result code %v", sent, sent.Status, sent.Code)
		}
		if !sent.isAcknowledged() {
			continue
		}
		if other := owners[position{sent.Height, sent.Index}]; other != nil {
			c.addViolation(RuleExactlyOnce, "%v and %v both have result %d of height %d", other, sent, sent.Index, sent.Height)
		}
		owners[position{sent.Height, sent.Index}] = sent
		if sent.Receipt != nil {
			c.report.Checked.Receipts++
			if err := verifyReceipt(sent, checkpoints[sent.Checkpoint]); err != nil {
				c.addViolation(RuleReceipt, "the receipt of %v is invalid: %v", sent, err)
			}
		}
	}
}

// checkExecution fills c.executed, and compares the agreed results with what the clients sent and got.
func (c *checker) checkExecution() {
	isAdminCommand, isColluding, isExecuted := map[history.ID]bool{}, map[history.ID]bool{}, map[history.ID]bool{}
	for _, s := range c.sources {
		for _, record := range s.records {
			if record.ColludingCommand != 0 {
				isColluding[record.ColludingCommand] = true
			}
			if record.AdminCommand != 0 && s.Kind != history.KindManager {
				isAdminCommand[record.AdminCommand] = true
			}
		}
	}
	for _, sent := range c.commands {
		if sent.ID != 0 {
			c.byID[sent.ID] = sent
		}
	}
	for _, agreed := range c.blocks {
		for index, result := range agreed.Results {
			switch sent := c.byID[result.Command]; {
			case isExecuted[result.Command]:
				c.addViolation(RuleExactlyOnce, "command %v has a second result at height %d", result.Command, agreed.Height)
			case isAdminCommand[result.Command], isColluding[result.Command] && result.Code != api.ResultCode_RESULT_CODE_APPLIED:
			case sent == nil || sent.Status == history.StatusRefused:
				c.addViolation(RuleUnsentCommand, "height %d executed command %v, which no client reports as sent", agreed.Height, result.Command)
			default:
				sent.block, sent.index, sent.code = agreed, index, result.Code
				c.executed = append(c.executed, sent)
			}
			isExecuted[result.Command] = true
		}
	}
	for _, sent := range c.commands {
		switch {
		case !sent.isAcknowledged():
		case sent.block == nil:
			c.addViolation(RuleDurability, "%v was acknowledged at height %d, but is in no agreed block", sent, sent.Height)
		case sent.block.Height != sent.Height || sent.index != int(sent.Index) || sent.code != sent.Code ||
			sent.Checkpoint != 0 && sent.Checkpoint != sent.block.Checkpoint:
			c.addViolation(RuleDurability, "the receipt of %v (height %d, index %d, %v) differs from the agreed block (height %d, index %d, %v)",
				sent, sent.Height, sent.Index, sent.Code, sent.block.Height, sent.index, sent.code)
		case c.final != nil && sent.Height > c.final.Height && sent.getLatestEnd() < c.finalAt-c.final.Latency:
			c.addViolation(RuleStaleRead, "the final state has height %d, but %v had been acknowledged at height %d", c.final.Height, sent, sent.Height)
		}
	}
}

// checkOrder checks that commands execute in send order for each client, and in real-time order across clients.
func (c *checker) checkOrder() {
	type clientKey struct {
		source *source
		client int
	}
	previous := map[clientKey]*command{}
	var latestStarted *command
	for _, sent := range c.executed {
		key := clientKey{sent.source, sent.Client}
		if earlier := previous[key]; earlier != nil && earlier.Order > sent.Order {
			c.addViolation(RuleOrder, "%v executed before %v, which its client sent first", earlier, sent)
		}
		previous[key] = sent
		if latestStarted != nil && sent.getAcknowledgement() < latestStarted.getEarliestStart() {
			c.addViolation(RuleOrder, "%v executed before %v, which was acknowledged before it was sent", latestStarted, sent)
		}
		if latestStarted == nil || sent.getEarliestStart() > latestStarted.getEarliestStart() {
			latestStarted = sent
		}
	}
}
