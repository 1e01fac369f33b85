package directory

// Provers and verifiers must agree on the first two limits, so a change of either needs a new proof format.
const (
	// MaxSelectedNames is the number of names up to which a worker receives a whole network.
	MaxSelectedNames = 256
	// MaxSelectedEndpoints is the largest number of endpoints of one service that a worker receives.
	MaxSelectedEndpoints = 64
	// MaxQueries is the largest number of queries in a workerpb.DirectoryRequest.
	MaxQueries = 4096

	// maxUpdateBytes is the size from which an update gets no further proof.
	maxUpdateBytes = 256 << 10
	// maxProofBytes is the size above which a proof is omitted, because no message can hold it.
	maxProofBytes = 15 << 20

	digestLength = 16
	// searchedNodesPerProofByte bounds the linear searches for the references of one proof.
	searchedNodesPerProofByte = 2
	// maxProofDepth is the depth of four tries in which every bit of a path has a node.
	maxProofDepth = 4 * (pathBits + 1)
	// maxProofNodes bounds the memory of a proof that is being verified, at about 100 MB.
	maxProofNodes = 1 << 19
)

// maxScratchBytes is the largest buffer that EncodeInScratch reuses. It holds the changes between two responses to a replica.
const maxScratchBytes = 8 << 20
