package report

import (
	"crypto/ed25519"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// encodeOwnReport returns body as a report of signer that a block at featureLevel may hold, with a signature of zeros.
//
// A manager proposes its own reports without verifying them, and workers supply most of their content. If that content
// were invalid, each manager would vote for blocks that all others reject, and commits would stop. So this function
// removes the conditions and volume updates from an invalid body, and then the status updates. removalCause says why it has.
func encodeOwnReport(
	signer int, body *statepb.Report, featureLevel uint32,
) (encoded *statepb.SignedReport, removalCause error) {
	encoded = &statepb.SignedReport{Signer: uint32(signer), Signature: make([]byte, ed25519.SignatureSize)}
	encoded.Report = api.Encode(body)
	removalCause = checkReport(encoded, featureLevel)
	if removalCause == nil {
		return encoded, nil
	}
	body.WorkerConditions, body.VolumeUpdates = nil, nil
	encoded.Report = api.Encode(body)
	if checkReport(encoded, featureLevel) != nil {
		body.StatusUpdates = nil
		encoded.Report = api.Encode(body)
	}
	return encoded, removalCause
}

// checkReport returns why no block at featureLevel may hold signed, whatever its signature.
func checkReport(signed *statepb.SignedReport, featureLevel uint32) error {
	_, err := decodeReport(signed)
	if err != nil {
		return err
	}
	if featureLevel < state.FeatureLevel && state.GetReportLevel(signed.Report) > featureLevel {
		return fmt.Errorf("the report has a field that is unknown at feature level %d", featureLevel)
	}
	return nil
}
