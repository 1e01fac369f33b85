package gateway

import (
	"context"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/api"
)

const jobPath = "/v1/jobs/{name}"

func (g *gateway) listJobRoutes() []route {
	return []route{
		{
			method: http.MethodPost, path: jobPath + "/run", operationID: "runJob", summary: "Run a job now, and wait for its outcome",
			switches:         map[string]string{detachParameter: "Respond at the receipt, without waiting for the end of the run."},
			describeResponse: describeOutcomeSchema, handle: g.runJob,
		},
		{
			method: http.MethodPost, path: jobPath + "/suspend", operationID: "suspendJob", summary: "Make a job's schedule start no run",
			describeResponse: describeOutcomeSchema,
			handle: g.newCommandHandler(func(request *http.Request, body []byte) (*api.Operation, error) {
				return &api.Operation{Kind: &api.Operation_SuspendJob{SuspendJob: &api.SuspendJob{Name: request.PathValue("name")}}}, checkEmptyBody(body)
			}),
		},
		{
			method: http.MethodPost, path: jobPath + "/resume", operationID: "resumeJob", summary: "Continue a suspended schedule at its next instant",
			describeResponse: describeOutcomeSchema,
			handle: g.newCommandHandler(func(request *http.Request, body []byte) (*api.Operation, error) {
				return &api.Operation{Kind: &api.Operation_ResumeJob{ResumeJob: &api.ResumeJob{Name: request.PathValue("name")}}}, checkEmptyBody(body)
			}),
		},
		{
			method: http.MethodPost, path: servicePath + "/tasks/{task}/restart", operationID: "restartTask",
			summary: "Replace the task with this ID by one of the same revision", describeResponse: describeOutcomeSchema, handle: g.newCommandHandler(parseRestart),
		},
	}
}

func parseRestart(request *http.Request, body []byte) (*api.Operation, error) {
	taskID, err := strconv.ParseUint(request.PathValue("task"), 10, 64)
	if err != nil {
		return nil, newBadRequest("the task is %.64q, expected its ID", request.PathValue("task"))
	}
	restart := &api.RestartTask{Service: request.PathValue("name"), TaskId: taskID}
	return &api.Operation{Kind: &api.Operation_RestartTask{RestartTask: restart}}, checkEmptyBody(body)
}

func (g *gateway) runJob(ctx context.Context, request *http.Request) (any, error) {
	isDetached, err := parseSwitch(request, detachParameter)
	if err != nil {
		return nil, err
	}
	name := request.PathValue("name")
	operation, err := parseOperation(request, func(_ *http.Request, body []byte) (*api.Operation, error) {
		return &api.Operation{Kind: &api.Operation_RunJob{RunJob: &api.RunJob{Name: name}}}, checkEmptyBody(body)
	})
	if err != nil {
		return nil, err
	}
	outcome := g.executeOperation(ctx, nil, operation)
	if outcome.Err != nil || isDetached {
		return reportOutcome(outcome)
	}
	return g.waitForJob(request, jobWait{name: name, result: outcome.Result, isRun: true}, describeOutcome(outcome))
}

var lastSuccessDescription = prometheus.NewDesc("quorate_job_last_success_timestamp_seconds",
	"The end of the newest successful run of a scheduled job, or 0 if none has succeeded.", []string{"service", "stack"}, nil)

// collectLastSuccesses includes the jobs that have never succeeded, so that an alert on the age of the value fires for them too.
func collectLastSuccesses(services []*api.ServiceInfo, samples chan<- prometheus.Metric) {
	for _, service := range services {
		if spec := service.GetSpec(); spec.GetSchedule() != nil {
			seconds := float64(service.GetJobStatus().GetLastSuccessAtMs()) / 1000
			samples <- prometheus.MustNewConstMetric(lastSuccessDescription, prometheus.GaugeValue, seconds, spec.GetName(), spec.GetStack())
		}
	}
}
