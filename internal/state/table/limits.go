package table

const (
	// btreeDegree gives nodes of at most 15 entries. A block copies every node on the path to a written key,
	// so small nodes cost less than shallow trees gain.
	btreeDegree = 8
	// typicalRowBytes holds most rows with their key.
	typicalRowBytes = 192
	// MaxRecordBytes is the largest snapshot record that a Reader accepts.
	MaxRecordBytes = 64 << 20
)
