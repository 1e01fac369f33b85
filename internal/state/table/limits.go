package table

const (
	// btreeDegree gives nodes of at most 15 entries. A block copies every node on the path to a written key,
	// so small nodes cost less than shallow trees gain.
	btreeDegree = 8
	// maxSmallSetKeys is the size at which the copy of a Set as a slice costs as much as that of a path in a tree.
	maxSmallSetKeys = 128
	// spareSetKeys and minSpareTailItems are the capacity that a copy gets for further writes.
	spareSetKeys      = 2
	minSpareTailItems = 4
	// typicalRowBytes holds most rows with their key.
	typicalRowBytes = 192
	// MaxRecordBytes is the largest snapshot record that a Reader accepts.
	MaxRecordBytes = 64 << 20
)
