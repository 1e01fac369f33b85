package compose

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// SimulatedTaskNotice is the notice of each deploy whose tasks are simulated.
const SimulatedTaskNotice = "no worker runs containers, so the tasks are stand-ins, which pull and run no image"

// AdaptToCluster reduces service to what cluster can do with it, and returns a notice for each loss.
// current is the service's task spec until now, or nil.
func AdaptToCluster(service *api.ServiceSpec, current *api.TaskSpec, cluster *api.ClusterInfo) (notices []string) {
	task := service.Task
	notices = removeUnsupportedLogging(service, cluster)
	if task.SelectsContainers(current, cluster.GetFleet().GetContainerWorkers()) {
		return notices
	}
	if cluster.GetFleet().GetContainerWorkers() == 0 {
		notices = append(notices, SimulatedTaskNotice)
	}
	for _, port := range task.Ports {
		if port.Ingress != 0 {
			port.Published, port.Ingress = port.Ingress, 0
			notices = append(notices, "stand-ins have no routing mesh, so each replica reserves its published ports on its own worker")
		}
	}
	notices = slices.Compact(notices)
	if len(task.Networks) == 1 && task.Networks[0].Name == service.Stack+"_"+defaultNetwork && !task.Networks[0].Internal {
		task.Networks = nil
	}
	if settings := listContainerSettings(task); len(settings) > 0 {
		notices = append(notices, "stand-ins ignore "+strings.Join(settings, ", "))
	}
	return notices
}

// listContainerSettings names what only a container engine applies of task.
func listContainerSettings(task *api.TaskSpec) (settings []string) {
	task.Container.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		settings = append(settings, string(field.Name()))
		return true
	})
	for setting, isSet := range map[string]bool{
		"networks":                 len(task.Networks) > 0,
		"the image's health check": task.HealthCheck.GetImageCommand(),
		"the directories, owners and modes of secrets": slices.ContainsFunc(task.Secrets, func(secret *api.SecretReference) bool {
			return secret.Directory != "" || secret.Uid != 0 || secret.Gid != 0 || secret.Mode != 0
		}),
	} {
		if isSet {
			settings = append(settings, setting)
		}
	}
	slices.Sort(settings)
	return settings
}

// AdaptToCluster adapts each service, and returns the notices that it adds to s.Notices. current holds the cluster's services.
func (s *Stack) AdaptToCluster(current []*api.ServiceInfo, cluster *api.ClusterInfo) []string {
	notices, currentTasks := &noticeSet{}, map[string]*api.TaskSpec{}
	for _, service := range current {
		currentTasks[service.GetSpec().GetName()] = service.GetSpec().GetTask()
	}
	for _, service := range s.Services {
		// The cluster adds them too. Without them, the plan would show a change at every deploy.
		spec.AddConstraints(service, cluster.GetReader().GetBounds().GetConstraints())
		losses := AdaptToCluster(service, currentTasks[service.Name], cluster)
		if cluster.GetFeatureLevel() < 3 {
			losses = append(losses, ReduceToLevel2(service)...)
		}
		for _, notice := range losses {
			notices.add(notice, strings.TrimPrefix(service.Name, s.Name+"_"))
		}
	}
	if cluster.GetFeatureLevel() >= api.VolumeObjectsFeatureLevel {
		s.noteDetachedReaders(notices)
	}
	s.hasAlternateCredentials = cluster.GetFeatureLevel() >= 5
	lines := notices.formatLines()
	s.Notices = append(s.Notices, lines...)
	return lines
}
