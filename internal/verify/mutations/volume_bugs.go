package main

const (
	oracleTest      = "internal/verify/oracle TestHistoriesAtLevel5KeepTheirData"
	oracleRaiseTest = "internal/verify/oracle TestHistoriesWithARaiseKeepTheirData"

	admissionFile  = "internal/state/orchestrator/volume_admission.go"
	copiesFile     = "internal/state/orchestrator/volume_copies.go"
	operationsFile = "internal/state/orchestrator/volume_operations.go"
	movesFile      = "internal/state/orchestrator/volume_moves.go"
	restoreFile    = "internal/state/orchestrator/volume_restore.go"
	placementFile  = "internal/state/scheduler/volume_objects.go"
	handoverFile   = "internal/state/store/volume_handover.go"
)

// volumeBugs remove the rules of docs/internals/volume-objects.md.
var volumeBugs = []plantedBug{
	{
		name: "volumes: the last pass of a move does not wait for the exits", file: movesFile,
		original:    "}) && len(o.listMountingTasks(move)) == 0",
		replacement: "})",
		test:        oracleTest,
	},
	{
		name: "volumes: the old copy of a move stays active", file: "internal/state/store/volume_copies.go",
		original:    "marker.IsActive = marker.IsActive && !marker.IsMoving",
		replacement: "",
		test:        oracleTest,
	},
	{
		name: "volumes: a cancelled move leaves the old copy inactive", file: movesFile,
		original:    "if move.Order.Phase != api.MovePhase_MOVE_PHASE_COPYING && instance.GetCopyId()",
		replacement: "if move.Order.Phase == api.MovePhase_MOVE_PHASE_COPYING && instance.GetCopyId()",
		test:        oracleTest,
	},
	{
		name: "volumes: several writing replicas need no stated instance", file: admissionFile,
		original:    "if writer < 0 || unstated < 0 {",
		replacement: "if writer < 0 || unstated < 0 || len(uses) > 0 {",
		test:        oracleTest,
	},
	{
		name: "volumes: an update may omit a stated instance", file: admissionFile,
		original:    "err = cmp.Or(err, checkOmittedInstance(s, b, previous))",
		replacement: "",
		test:        oracleTest,
	},
	{
		name: "volumes: a new instance ignores unnumbered ones", file: admissionFile,
		original:    "c.FindUnnumberedInstance(instance.Volume.Id); unnumbered != nil {",
		replacement: "c.FindUnnumberedInstance(instance.Volume.Id); false {",
		test:        oracleTest,
	},
	{
		name: "volumes: another volume of the source is not ambiguous", file: admissionFile,
		original:    "\t\t\tif other != b.Pattern {",
		replacement: "\t\t\tif false {",
		test:        oracleTest,
	},
	{
		name: "volumes: another volume of the VOLUME path is not ambiguous", file: admissionFile,
		original:    "if !a.isMountedByCommand(other) && other != b.Pattern {",
		replacement: "if !a.isMountedByCommand(other) && false {",
		test:        oracleTest,
	},
	{
		name: "volumes: a new writer joins the writer set", file: admissionFile,
		original:    "case !isIncluded(s.ID):",
		replacement: "case false:",
		test:        oracleTest,
	},
	{
		name: "volumes: a store gets two instances of one source", file: "internal/state/store/volume_objects.go",
		original:    "if isExempt == nil || !isExempt(instance) {",
		replacement: "if false {",
		test:        oracleTest,
	},
	{
		name: "volumes: a missing copy is created again", file: copiesFile,
		original:    `rules.loseCopy(c, false, prefix+" lacks the copy "+api.FormatCopyID(c.Id)+": "+message)`,
		replacement: "o.store.OrderMarker(c.Id, true, false)",
		test:        oracleTest,
	},
	{
		name: "volumes: a replaced store keeps the copies of the old one", file: copiesFile,
		original:    "case current != nil && len(current.Key) == 0:",
		replacement: "case current != nil:",
		test:        oracleTest,
	},
	{
		name: "volumes: a writer does not wait for a removed service", file: handoverFile,
		original:    "case v == nil || s == nil || s.Removed || st.IsStopped(s):\n\t\treturn true",
		replacement: "case v == nil || s == nil || s.Removed || st.IsStopped(s):\n\t\treturn false",
		test:        oracleTest,
	},
	{
		name: "volumes: a writer does not wait for one outside the writer set", file: handoverFile,
		original:    "case isExempt || v.HasWriter(serviceID):",
		replacement: "case true:",
		test:        oracleTest,
	},
	{
		name: "volumes: a writer does not wait for its slot's previous task", file: placementFile,
		original:    "case r.Template.Global || w.CanAct() && !t.IsStopping():",
		replacement: "case true:",
		test:        oracleTest,
	},
	{
		name: "volumes: a writer does not wait for another slot on its instance", file: handoverFile,
		original:    "st.mayShareInstance(r, b, t, mount) {",
		replacement: "true {",
		test:        oracleTest,
	},
	{
		name: "volumes: a forced removal confirms the exits", file: placementFile,
		original:    "if fence != nil {",
		replacement: "if false {",
		test:        oracleTest,
	},
	{
		name: "volumes: an instance in use can be removed", file: operationsFile,
		original:    "if isWhole && use.HasReplicas() || !isWhole && o.usesInstance(use, instances[0]) {",
		replacement: "if false {",
		test:        oracleTest,
	},
	{
		name: "volumes: a restore finishes without the markers", file: restoreFile,
		original:    "if len(awaited) > 0 {",
		replacement: "if false {",
		test:        oracleTest,
	},
	{
		name: "volumes: a restore forgets newer instances", file: restoreFile,
		original:    "case instance == nil && catalog.CountInstances() < store.MaxCopies:",
		replacement: "case false:",
		test:        oracleTest,
	},
	{
		name: "volumes: a restore ignores another active copy", file: restoreFile,
		original:    "if isActive && !store.IsLost(instance) &&",
		replacement: "if false &&",
		test:        oracleTest,
	},
	{
		name: "volumes: the raise does not separate services on different directories", file: "internal/state/orchestrator/level4_migration_keys.go",
		original:    "keys mountKeys, copyIDs []uint64) bool {",
		replacement: "keys mountKeys, copyIDs []uint64) bool {\n\tif s != nil {\n\t\treturn true\n\t}",
		test:        oracleRaiseTest,
	},
	{
		name: "volumes: the raise forgets the data of removed services", file: admissionFile,
		original:    "{a.convertClaims, a.checkKeys,",
		replacement: "{a.checkKeys,",
		test:        oracleRaiseTest,
	},
}
