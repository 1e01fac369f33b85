package spec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/state/stable"
)

// NormalizeService validates service and returns a deep copy with sorted labels.
func NormalizeService(service *api.ServiceSpec) (*api.ServiceSpec, error) {
	return normalizeService(service, checkStopSignal(service.GetTask().GetStopSignal()), parseAttribute)
}

func checkStopSignal(name string) error {
	if _, err := taskspec.ParseSignal(name); err != nil {
		return fmt.Errorf("stop signal %s is unknown: expected a name such as SIGTERM or SIGRTMIN+3, or a number", Quote(name))
	}
	return nil
}

// normalizeService takes the outcome of the stop signal's check and the parser of attributes, which depend on the feature level.
func normalizeService(service *api.ServiceSpec, stopSignalErr error, parseAttribute attributeParser) (*api.ServiceSpec, error) {
	if err := ValidateName("service", service.GetName()); err != nil {
		return nil, err
	}
	if size := service.SizeVT(); size > MaxServiceBytes {
		return nil, stable.Errorf("service %q: the spec has %d bytes, the limit is %d", service.GetName(), size, MaxServiceBytes)
	}
	service = service.CloneVT()
	labels, labelsErr := NormalizeLabels(service.GetLabels())
	service.Labels = labels
	_, placementErr := parsePlacement(service.GetPlacement(), parseAttribute)
	if err := cmp.Or(
		validateOptionalName("stack", service.GetStack()), labelsErr, checkMode(service), checkTask(service.GetTask(), stopSignalErr),
		placementErr, checkUpdatePolicy("update", service.GetUpdate()), checkUpdatePolicy("rollback", service.GetRollback()),
		checkEnum("offline restart", service.GetOfflineRestart(), api.OfflineRestart_name),
		checkEnum("restart condition", service.GetRestart().GetCondition(), api.RestartCondition_name), checkWorkloadControls(service),
		CheckSchedule(service),
	); err != nil {
		return nil, stable.Errorf("service %q: %w", service.GetName(), err)
	}
	return service, nil
}

// NormalizeWorker validates worker and returns a deep copy with sorted labels.
func NormalizeWorker(worker *api.WorkerSpec) (*api.WorkerSpec, error) {
	if err := ValidateName("worker", worker.GetName()); err != nil {
		return nil, err
	}
	if size := worker.SizeVT(); size > maxWorkerBytes {
		return nil, stable.Errorf("worker %q: the spec has %d bytes, the limit is %d", worker.GetName(), size, maxWorkerBytes)
	}
	worker = worker.CloneVT()
	labels, labelsErr := NormalizeLabels(worker.GetLabels())
	worker.Labels = labels
	_, keyErr := certificate.ParsePublicKey(worker.GetKey())
	err := cmp.Or(keyErr, labelsErr, validateOptionalName("region", worker.GetRegion()),
		checkEnum("runtime", worker.GetRuntime(), api.Runtime_name), checkGPUCount(worker.GetGpus()))
	if worker.GetArchitecture() != "" {
		err = cmp.Or(err, checkArchitecture(worker.GetArchitecture()))
	}
	if worker.GetAddress() != "" {
		err = cmp.Or(err, checkWord("address", worker.GetAddress(), maxAddressLength))
	}
	if err != nil {
		return nil, stable.Errorf("worker %q: %w", worker.GetName(), err)
	}
	return worker, nil
}

// ValidateAvailability checks that availability is a known value.
func ValidateAvailability(availability api.Availability) error {
	return checkEnum("availability", availability, api.Availability_name)
}

func checkEnum[T ~int32](subject string, value T, names map[int32]string) error {
	if _, found := names[int32(value)]; !found {
		return fmt.Errorf("unknown %s %d", subject, int32(value))
	}
	return nil
}

func checkMode(service *api.ServiceSpec) error {
	if service.GetJob() && service.GetRestart().GetCondition() == api.RestartCondition_RESTART_CONDITION_ANY {
		return errors.New("a job needs the restart condition on-failure or none")
	}
	if timeoutMs := service.GetJobDrainTimeoutMs(); timeoutMs != 0 && !service.GetJob() {
		return errors.New("only a job has a drain timeout; select the mode replicated-job or global-job")
	} else if timeoutMs > maxJobDrainTimeoutMs {
		return fmt.Errorf("the job's drain timeout is %s, the limit is %s", stable.FormatDuration(int64(timeoutMs)), stable.FormatDuration(maxJobDrainTimeoutMs))
	}
	if service.GetGlobal() && service.GetReplicas() != 0 {
		return fmt.Errorf("a global service runs one task per worker and cannot have %d replicas", service.GetReplicas())
	}
	if service.GetGlobal() && service.GetPlacement().GetMaxReplicasPerWorker() != 0 {
		return errors.New("a global service runs one task per worker and cannot limit its replicas per worker")
	}
	return nil
}

func checkUpdatePolicy(subject string, policy *api.UpdatePolicy) error {
	if policy.GetMaxFailurePpm() > partsPerMillion {
		return fmt.Errorf("%s failure ratio of %d parts per million is above 1", subject, policy.GetMaxFailurePpm())
	}
	if policy.GetStartFirst() && policy.GetStopFirst() {
		return fmt.Errorf("the %s order cannot be both start-first and stop-first", subject)
	}
	if subject == "rollback" && policy.GetFailureAction() == api.FailureAction_FAILURE_ACTION_ROLLBACK {
		return errors.New("the failure action of a rollback must be pause or continue")
	}
	return checkEnum(subject+" failure action", policy.GetFailureAction(), api.FailureAction_name)
}

func checkTask(task *api.TaskSpec, stopSignalErr error) error {
	return cmp.Or(
		checkWord("image", task.GetImage(), maxImageLength),
		checkCommand("command", task.GetCommand()),
		checkEnvironment(task.GetEnv()),
		checkLine("working directory", task.GetWorkingDirectory(), maxPathLength),
		checkSecrets(task.GetSecrets()),
		checkHealthCheck(task.GetHealthCheck()),
		stopSignalErr,
		checkPorts(task),
		checkContainerFields(task),
	)
}

func checkCommand(subject string, command []string) error {
	if len(command) > 0 && command[0] == "" {
		return fmt.Errorf("%s has an empty executable name", subject)
	}
	for _, argument := range command {
		if err := checkText(subject, argument, MaxServiceBytes); err != nil {
			return err
		}
	}
	return checkCount(subject+" arguments", len(command), maxArgumentCount)
}

func checkEnvironment(variables []string) error {
	for _, variable := range variables {
		if strings.IndexByte(variable, '=') < 1 {
			return fmt.Errorf("environment variable %s is not of the form KEY=VALUE", Quote(variable))
		}
		if err := checkText("environment variable", variable, MaxServiceBytes); err != nil {
			return err
		}
	}
	return checkCount("environment variables", len(variables), maxVariableCount)
}

func checkSecrets(secrets []*api.SecretReference) error {
	if err := checkCount("secrets", len(secrets), maxSecretCount); err != nil {
		return err
	}
	var targets []string
	for _, secret := range secrets {
		target := cmp.Or(secret.GetTarget(), secret.GetName())
		if err := cmp.Or(ValidateName("secret", secret.GetName()), checkLine("secret target", target, MaxNameLength)); err != nil {
			return err
		}
		if target == "." || target == ".." || strings.ContainsAny(target, `/\`) {
			return stable.Errorf("target %s of secret %q is not a file name without a directory", Quote(target), secret.GetName())
		}
		if secret.GetRegistryCredentials() {
			continue
		}
		if slices.Contains(targets, secret.GetPath()) {
			return fmt.Errorf("two secrets have the target %s", Quote(target))
		}
		targets = append(targets, secret.GetPath())
	}
	return nil
}

func checkHealthCheck(check *api.HealthCheck) error {
	if check == nil {
		return nil
	}
	probeCount := min(uint32(len(check.GetCommand())), 1) + min(check.GetHttpPort(), 1) + min(check.GetTcpPort(), 1)
	for _, isSet := range []bool{check.GetImageCommand(), check.GetDisabled()} {
		if isSet {
			probeCount++
		}
	}
	if probeCount != 1 {
		return fmt.Errorf("a health check needs exactly one of a command, an HTTP port and a TCP port, and has %d", probeCount)
	}
	if path := check.GetHttpPath(); path != "" && (check.GetHttpPort() == 0 || path[0] != '/') {
		return fmt.Errorf("health check path %s needs an HTTP port and must start with '/'", Quote(path))
	}
	return cmp.Or(
		checkCommand("health check command", check.GetCommand()),
		checkLine("health check path", check.GetHttpPath(), maxPathLength),
		checkPortNumber("health check port", max(check.GetHttpPort(), check.GetTcpPort())),
	)
}

func checkPorts(task *api.TaskSpec) error {
	if err := checkCount("ports", len(task.GetPorts()), maxPortCount); err != nil {
		return err
	}
	for _, port := range task.GetPorts() {
		if protocol := port.GetProtocol(); protocol != "" && protocol != "tcp" && protocol != "udp" {
			return fmt.Errorf("port protocol %s is not tcp or udp", Quote(protocol))
		}
		if port.GetTarget() == 0 {
			return fmt.Errorf("published port %d has no target port", port.GetPublished())
		}
		if err := checkPortNumber("port", max(port.GetTarget(), port.GetPublished(), port.GetIngress())); err != nil {
			return err
		}
	}
	return checkPublishedPorts(task.GetPorts())
}

func checkPortNumber(subject string, number uint32) error {
	if number > maxPortNumber {
		return fmt.Errorf("%s %d is above %d", subject, number, maxPortNumber)
	}
	return nil
}
