package fleet

// isLevel1 reports whether the cluster is still at feature level 1, at which every decision and every record must
// equal that of the first release.
func (f *Fleet) isLevel1() bool { return f.featureLevel <= 1 }

// RaiseFeatureLevel activates level for the rest of the block and all later ones. It runs between BeginBlock and EndBlock.
func (f *Fleet) RaiseFeatureLevel(level uint32) {
	f.featureLevel = level
}
