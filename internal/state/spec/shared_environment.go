package spec

import "github.com/quorate/quorate/api"

// ShareEnvironment replaces each variable of task that previous has at the same distance from the start or from the end, by
// the string of previous. That changes no value, and a service's revisions then hold one copy of what a deploy has left unchanged.
// Nothing else may read task meanwhile. Both may be nil.
func ShareEnvironment(task, previous *api.TaskSpec) {
	variables, shared := task.GetEnv(), previous.GetEnv()
	for index := range min(len(variables), len(shared)) {
		if variables[index] == shared[index] {
			variables[index] = shared[index]
		}
		if last, sharedLast := len(variables)-1-index, len(shared)-1-index; last != sharedLast && variables[last] == shared[sharedLast] {
			variables[last] = shared[sharedLast]
		}
	}
}
