package manager

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// clientRequest is a client's message with its decoded query.
type clientRequest struct {
	*api.ClientRequest
	// query replaces Read.Query.
	query *api.Query
}

// decodeQuery sets r.query if r has a read. After an error, fieldCount is the most that it may have examined.
func (r *clientRequest) decodeQuery() (fieldCount int, err error) {
	if r.Read == nil {
		return 0, nil
	}
	encoded := r.Read.Query
	r.query, r.Read.Query = &api.Query{}, nil
	fieldCount, err = api.DecodeCounted(encoded, r.query)
	if err != nil {
		return min(len(encoded)/2, api.MaxMessageFields), fmt.Errorf("query: %w", err)
	}
	return fieldCount, nil
}

func (r *clientRequest) isHandoverStep() bool { return r.Deal != nil || r.Accept != nil }

// estimateRequestTime returns the charge for request, beside its decoding and its commands.
func estimateRequestTime(request *clientRequest) time.Duration {
	if request.Relay != nil || request.KeyOffer || request.SecretComparison != nil || request.ConfirmTasksOf != "" || request.RaisePlan ||
		request.Read.GetSignsResult() {
		return signedRequestTime
	}
	return clientMessageTime
}

func needsResponse(request *clientRequest) bool {
	return request.Read != nil || request.Status || request.KeyOffer || request.Relay != nil || request.Backup != nil ||
		request.SecretComparison != nil || request.ConfirmTasksOf != "" || request.RaisePlan || request.isHandoverStep()
}

// getReadHeight returns 0 if the manager serves no fresh read.
func (m *Manager) getReadHeight(client *clientStream) uint64 {
	if m.queries.CheckQuorum() != nil {
		return 0
	}
	return m.replica.GetReadHeight(client.epoch)
}

// respondToRequest serves everything in a client's request but its commands.
func (m *Manager) respondToRequest(ctx context.Context, client *clientStream, request *clientRequest) *api.ClientResponse {
	key, response := client.stream.PeerKey(), &api.ClientResponse{Id: request.Id}
	if request.ReadHeight {
		response.ReadHeight = m.getReadHeight(client)
	}
	err := m.authorizeRequest(key, request)
	if err == nil && request.Read != nil {
		response.Read, err = m.queries.ServeRead(ctx, key, request.Read, request.query)
	}
	if err == nil && request.Read.GetSignsResult() {
		response.ResultSignature, err = m.signResult(request.query, response.Read)
	}
	if err == nil && request.Status {
		response.Status = m.GetStatus()
	}
	if err == nil && request.KeyOffer {
		response.KeyOffer, err = m.offerKeys()
	}
	if err == nil && request.Relay != nil {
		response.Relay, err = m.dispatcher.RelayToWorker(ctx, key, request.Relay)
	}
	if err == nil && request.Backup != nil {
		response.Backup, err = m.queries.ServeBackup(ctx, key, request.Backup, salvager{m})
	}
	if err == nil && request.SecretComparison != nil {
		response.SecretComparison, err = m.compareSecret(ctx, key, request.SecretComparison)
	}
	if err == nil && request.Deal != nil {
		response.Dealings, err = m.dealShares(ctx, request.Deal)
	}
	if err == nil && request.Accept != nil {
		response.Acceptances, err = m.acceptDealings(ctx, request.Accept)
	}
	if err == nil && request.RaisePlan {
		response.RaisePlan, err = m.planRaise(ctx)
	}
	if err == nil && request.ConfirmTasksOf != "" {
		response.UnservedPorts, err = m.dispatcher.ConfirmTasks(ctx, key, request.ConfirmTasksOf)
		response.TasksConfirmed = true
	}
	if err != nil {
		return &api.ClientResponse{Id: request.Id, Error: err.Error()}
	}
	return response
}

func (m *Manager) authorizeRequest(key certificate.PublicKey, request *clientRequest) error {
	committed := m.states.GetLatest().State
	operator, found := committed.FindOperator(key)
	if operator.GetExpiresAtMs() != 0 && committed.IsKeyRecentlyExpired(key, m.config.Now().UnixMilli()) {
		return fmt.Errorf("key %s has expired, and so %s", key, api.UnknownReaderReason)
	}
	needsAdministrator := request.KeyOffer || request.RaisePlan || request.isHandoverStep()
	if !request.Status && request.Relay == nil && request.Backup == nil && !needsAdministrator {
		// The state authorizes each query and comparison itself.
		return nil
	}
	if !found {
		return fmt.Errorf("key %s is not the key of an operator", key)
	}
	if operator.BackupOnly {
		if request.Status || request.Relay != nil || needsAdministrator {
			return fmt.Errorf("operator %q may only take backups", operator.Name)
		}
		return nil
	}
	if (needsAdministrator || request.Backup != nil) && (operator.Role != api.Role_ROLE_ADMIN || operator.ServicePrefix != "") {
		return fmt.Errorf("operator %q is not an administrator of the whole cluster", operator.Name)
	}
	return nil
}

// offerKeys signs this manager's keys for the next epoch with its current key.
func (m *Manager) offerKeys() (*api.KeyOffer, error) {
	status, committed := m.replica.GetStatus(), m.states.GetLatest().State
	managers, replacement := status.Trust.Current(), committed.Replacement()
	if replacement == nil || committed.Managers().Epoch != managers.Epoch() {
		return nil, errors.New("no manager replacement is in progress")
	}
	if status.Index < 0 || status.Index == int(replacement.Index) {
		return nil, errors.New("this manager is not a survivor of the replacement")
	}
	if err := m.keys.EraseNextKeys(committed.IsCancelledKey); err != nil {
		return nil, err
	}
	next, err := m.keys.GetNextKeys(managers.Epoch())
	if err != nil {
		return nil, err
	}
	signature := status.Keys.Signing.Sign(managers.Scope(certificate.DomainKeyOffer), certificate.EncodeManager(next.Identity))
	offer := &api.KeyOffer{Manager: next.Identity, Signature: signature}
	if !committed.IsBelowLevel4() {
		offer.PossessionProof = next.Signing.ProvePossession(managers.ClusterID(), status.Keys.Signing.Public())
	}
	return offer, nil
}
