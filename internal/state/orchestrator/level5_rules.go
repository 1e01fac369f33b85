package orchestrator

// These types have the rules that feature level 6 has replaced. Their methods are in the files level5_*.go, one for each area.

type level5OrchestratorRules struct{ currentOrchestratorRules }

type level5RevisionRules struct{ currentRevisionRules }

type level5TaskRules struct{ currentTaskRules }

type level5RolloutRules struct{ currentRolloutRules }

type level5ReplicaRules struct{ currentReplicaRules }

type level5WorkerRules struct{ currentWorkerRules }
