package state

import (
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/history"
	fleetquery "github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/rejection"
)

// Query is QueryArchive without an archive. A query that needs a sealed segment is rejected.
func (s *State) Query(reader certificate.PublicKey, query *api.Query) *api.QueryResult {
	result, err := s.QueryArchive(history.NoArchive{}, reader, query)
	if err != nil {
		return newQueryRejection(err)
	}
	return result
}

// QueryArchive returns one page of query for the key reader. The response depends only on s, reader and query. If archive
// lacks a segment that it needs, there is no response, and the error matches history.ErrUnavailable.
func (s *State) QueryArchive(archive history.Archive, reader certificate.PublicKey, query *api.Query) (*api.QueryResult, error) {
	return s.QueryWithEncodedTasks(archive, reader, query, nil)
}

// EncodedTasks is the memory for the tasks of one result. The zero value is ready for use.
type EncodedTasks = fleetquery.EncodedTasks

// QueryWithEncodedTasks is QueryArchive, but may move the tasks of the result to tasks, which is empty or nil. The encoding of the
// whole result is that of the returned message, followed by tasks.Bytes().
func (s *State) QueryWithEncodedTasks(
	archive history.Archive, reader certificate.PublicKey, query *api.Query, tasks *EncodedTasks,
) (*api.QueryResult, error) {
	query = restrictToLevel(query, &queryTypes, s.getSchemaLevel())
	if s.getSchemaLevel() != FeatureLevel {
		// restrictToLevel must see the tasks.
		tasks = nil
	}
	if ReadsArchive(query) {
		s = s.ReduceToHistory()
	}
	result, err := s.runQuery(archive, reader, query, tasks)
	switch {
	case errors.Is(err, history.ErrUnavailable):
		return nil, err
	case err != nil:
		return newQueryRejection(err), nil
	}
	return restrictToLevel(result, &queryResultTypes, s.getSchemaLevel()), nil
}

// ReadsArchive reports whether query may read sealed segments, and so take much longer than others.
func ReadsArchive(query *api.Query) bool {
	return query.GetKind() == api.QueryKind_QUERY_KIND_EVENTS || query.GetKind() == api.QueryKind_QUERY_KIND_TASK_HISTORY
}

// ReduceToHistory returns a State that serves only the queries for which ReadsArchive is true. It retains none of the
// rows that every block replaces, so holding it for the later pages of a read costs almost no memory.
func (s *State) ReduceToHistory() *State {
	reduced := *s
	reduced.orchestrator, reduced.sessions, reduced.witnesses = nil, sessionStore{}, witnessStore{}
	return &reduced
}

func newQueryRejection(err error) *api.QueryResult {
	return &api.QueryResult{Code: rejection.GetCode(err), Message: truncateText(err.Error(), maxMessageBytes)}
}

func (s *State) runQuery(archive history.Archive, reader certificate.PublicKey, query *api.Query, tasks *EncodedTasks) (*api.QueryResult, error) {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	signer, found := s.getAccess().findSigner(reader)
	operator, kind := signer.operator, query.GetKind()
	switch {
	case !found:
		return nil, rejection.New(denied, "key %s %s%s", reader, s.ExplainInactiveKey(reader), api.UnknownReaderReason)
	case operator.GetBackupOnly() && kind != api.QueryKind_QUERY_KIND_CLUSTER:
		return nil, rejection.New(denied, "operator %q may only take backups", operator.Name)
	case operator == nil && kind != api.QueryKind_QUERY_KIND_COMMAND:
		return nil, rejection.New(denied, "join token %q may read only the results of its own commands", signer.name)
	case (kind == api.QueryKind_QUERY_KIND_OPERATORS || kind == api.QueryKind_QUERY_KIND_JOIN_TOKENS) && !isAdministrator(operator):
		return nil, rejection.New(denied, "listing operators and join tokens needs the role admin, and operator %q has the role %s",
			operator.Name, api.FormatRole(operator))
	case !queryKindTypes[s.getSchemaLevel()].Defines(int32(kind)):
		return nil, fmt.Errorf("query kind %d is unknown", kind)
	}
	result := &api.QueryResult{Code: api.ResultCode_RESULT_CODE_APPLIED}
	switch kind {
	case api.QueryKind_QUERY_KIND_SERVICES, api.QueryKind_QUERY_KIND_SERVICE, api.QueryKind_QUERY_KIND_TASKS,
		api.QueryKind_QUERY_KIND_WORKERS, api.QueryKind_QUERY_KIND_ENDPOINTS, api.QueryKind_QUERY_KIND_VOLUMES, api.QueryKind_QUERY_KIND_VOLUME_INSTANCES:
		return s.Fleet().QueryWithEncodedTasks(query, operator.ServicePrefix, tasks), nil
	case api.QueryKind_QUERY_KIND_CLUSTER:
		result.Cluster = s.describeCluster()
		result.Cluster.Reader = operator
	case api.QueryKind_QUERY_KIND_OPERATORS:
		result.Operators, result.NextPageToken = fillPage(s.operators.byName.Ascend(string(query.PageToken)), query.Limit)
	case api.QueryKind_QUERY_KIND_JOIN_TOKENS:
		result.JoinTokens, result.NextPageToken = fillPage(s.joinTokens.byName.Ascend(string(query.PageToken)), query.Limit)
	case api.QueryKind_QUERY_KIND_SECRETS:
		return result, s.getSecrets().querySecrets(s.getAuthority(operator), query, result)
	case api.QueryKind_QUERY_KIND_REMOVED_SERVICES, api.QueryKind_QUERY_KIND_REMOVED_SECRETS:
		return result, s.queryTombstones(s.getAuthority(operator), query, result)
	case api.QueryKind_QUERY_KIND_GRANTS:
		s.getAccess().queryGrants(s.getAuthority(operator).scope, query, result)
	case api.QueryKind_QUERY_KIND_NETWORK_SHARES:
		s.queryNetworkShares(s.getAuthority(operator).scope, query, result)
	case api.QueryKind_QUERY_KIND_PROPOSALS:
		return result, s.getAccess().queryProposals(operator, query, result)
	case api.QueryKind_QUERY_KIND_EVENTS:
		return result, s.getRules().queryEvents(archive, s.getAuthority(operator), query, result)
	case api.QueryKind_QUERY_KIND_TASK_HISTORY:
		return result, s.queryTaskHistory(archive, s.getAuthority(operator), query, result)
	case api.QueryKind_QUERY_KIND_EVENT_HISTORY:
		result.EventHistory = s.describeHistory()
	case api.QueryKind_QUERY_KIND_COMMAND:
		stored, commandSigner, found := s.sessions.findResult(query.CommandId)
		if !found || commandSigner != reader && (operator == nil || operator.ServicePrefix != "") {
			return nil, rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND,
				"command %.32x has no stored result: it has not executed, or its client acknowledged the result, or its session expired", query.CommandId)
		}
		result.CommandResult = stored
	default:
		return nil, fmt.Errorf("query kind %d is unknown", kind)
	}
	return result, nil
}

// fillPage takes at most limit items (0 for any number) and about pageBytes from items, which yields each item
// with the page token that starts at it.
func fillPage[V api.Message](items iter.Seq2[string, V], limit uint32) (page []V, nextPageToken []byte) {
	byteCount := 0
	for token, item := range items {
		if byteCount >= pageBytes || limit > 0 && uint32(len(page)) == limit {
			return page, []byte(token)
		}
		page = append(page, item)
		byteCount += item.SizeVT()
	}
	return page, nil
}

func (s *State) describeCluster() *api.ClusterInfo {
	info := &api.ClusterInfo{
		Managers: s.membership.Managers, TimeMs: s.header.TimeMs, RecoveryKey: s.membership.RecoveryKey,
		Replacement: s.membership.Replacement, FeatureLevel: s.membership.FeatureLevel,
		Fleet: s.Fleet().Summarize(), CommandCount: s.header.CommandCount, ApprovalThreshold: uint32(s.getApprovalThreshold()),
		Network: s.Fleet().GetNetwork(), Volumes: s.Fleet().DescribeVolumeCluster(),
	}
	info.RoundTripsUs, info.OrchestrationPause = s.membership.RoundTripsUs, s.getStore().Pause
	for index := range uint32(certificate.ManagerCount) {
		reporter, _ := s.witnesses.reporters.Get(index)
		info.Reporters = append(info.Reporters, &api.ReporterInfo{
			ReportedAtMs: reporter.GetReportedAtMs(), ClockMs: reporter.GetClockMs(), FeatureLevel: reporter.GetFeatureLevel(),
			RoundTripsUs: reporter.GetRoundTripsUs(),
		})
	}
	return info
}

func (c secretController) querySecrets(reader authority, query *api.Query, result *api.QueryResult) error {
	if query.Secret != "" {
		if err := reader.checkName(query.Secret); err != nil {
			return err
		}
		stored, found := c.secrets.Get(query.Secret)
		if !found {
			return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "secret %.64q does not exist", query.Secret)
		}
		result.Secrets = []*api.SecretInfo{describeSecret(query.Secret, stored, c.payloads)}
		return nil
	}
	result.Secrets, result.NextPageToken = fillPage(func(yield func(string, *api.SecretInfo) bool) {
		for name, stored := range c.secrets.Ascend(max(string(query.PageToken), reader.scope.Prefix)) {
			if !strings.HasPrefix(name, reader.scope.Prefix) {
				return
			}
			if reader.scope.Covers(name) && !yield(name, describeSecret(name, stored, c.payloads)) {
				return
			}
		}
	}, query.Limit)
	return nil
}
