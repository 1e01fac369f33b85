package table

const (
	// btreeDegree gives nodes of at most 15 entries. A block copies every node on the path to a written key,
	// so small nodes cost less than shallow trees gain.
	btreeDegree = 8
	// maxInlineSetKeys is the number of members that a Set holds without an allocation.
	maxInlineSetKeys = 3
	// maxSetChunkKeys is the number of members of a Set that one write may copy.
	maxSetChunkKeys = 128
	// spareSetKeys and minSpareCells are the capacity that a copy of a Set or a Buffer gets for further writes.
	spareSetKeys  = 2
	minSpareCells = 4
	// typicalRowBytes holds most rows with their key.
	typicalRowBytes = 192
	// MaxRecordBytes is the largest snapshot record that a Reader accepts.
	MaxRecordBytes = 64 << 20
)
