package manager

import (
	"fmt"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

type pooledStatement struct {
	state.WorkerStatement
	signed *api.SignedWorkerStatement
}

// statementPool holds the verified statements of workers that have not committed, so that each is verified once.
type statementPool struct {
	mutex sync.Mutex
	// pending is in order of arrival, which is each worker's order of signing.
	pending     []*pooledStatement
	bySignature map[string]*pooledStatement
}

func (p *statementPool) findVerified(signed *api.SignedWorkerStatement) *pooledStatement {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known := p.bySignature[string(signed.Signature)]; known != nil && known.signed.EqualVT(signed) {
		return known
	}
	return nil
}

func (p *statementPool) add(statement *pooledStatement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bySignature == nil {
		p.bySignature = map[string]*pooledStatement{}
	}
	if key := string(statement.signed.Signature); p.bySignature[key] == nil {
		p.pending, p.bySignature[key] = append(p.pending, statement), statement
	}
}

func (p *statementPool) removeCommitted(committed *state.State) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending = slices.DeleteFunc(p.pending, func(statement *pooledStatement) bool {
		isApplied := statement.Body.Sequence <= committed.GetStatementSequence(statement.WorkerIndex)
		if isApplied {
			delete(p.bySignature, string(statement.signed.Signature))
		}
		return isApplied
	})
}

// listPending returns the oldest statements that parent lacks, up to the limit of one block.
func (p *statementPool) listPending(parent *state.State) (pending []*api.SignedWorkerStatement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, statement := range p.pending {
		if len(pending) < maxBlockStatements && statement.Body.Sequence > parent.GetStatementSequence(statement.WorkerIndex) {
			pending = append(pending, statement.signed)
		}
	}
	return pending
}

// hasPendingFacts ignores heartbeats, which wait for the block of the next clock report.
func (p *statementPool) hasPendingFacts(parent *state.State) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.pending, func(statement *pooledStatement) bool {
		return len(statement.Body.Facts) > 0 && statement.Body.Sequence > parent.GetStatementSequence(statement.WorkerIndex)
	})
}

// verifyStatement checks that a worker of current has signed the statement, and pools it.
func (m *Manager) verifyStatement(current *state.State, signed *api.SignedWorkerStatement) (state.WorkerStatement, error) {
	if known := m.statements.findVerified(signed); known != nil {
		return known.WorkerStatement, nil
	}
	if len(signed.WorkerKey) != len(certificate.PublicKey{}) {
		return state.WorkerStatement{}, fmt.Errorf("worker key has %d bytes", len(signed.WorkerKey))
	}
	key := certificate.PublicKey(signed.WorkerKey)
	index, found := current.Fleet().FindWorkerByKey(key)
	if !found {
		return state.WorkerStatement{}, fmt.Errorf("key %s is not the key of a worker", key)
	}
	m.metrics.statementVerifications.Inc()
	scope := certificate.Scope{Domain: certificate.DomainWorkerStatement, ClusterID: m.clusterID}
	if verifier, err := m.verifiers.getVerifier(key); err != nil || !verifier.Verify(scope, signed.Statement, signed.Signature) {
		return state.WorkerStatement{}, fmt.Errorf("statement is not signed by worker %d", index)
	}
	verified := state.WorkerStatement{WorkerIndex: index, Body: &api.WorkerStatement{}}
	if err := verified.Body.UnmarshalVT(signed.Statement); err != nil {
		return state.WorkerStatement{}, fmt.Errorf("statement of worker %d: %w", index, err)
	}
	m.statements.add(&pooledStatement{verified, signed})
	return verified, nil
}
