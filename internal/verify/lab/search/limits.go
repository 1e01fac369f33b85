package search

import "time"

const (
	// Screening runs a shorter and lighter load, which costs about a twentieth of the full one.
	screeningRate     = 50
	screeningDuration = 20 * time.Second
	// screeningsPerEvaluation is the number of screened strategies for each one that meets the full load.
	screeningsPerEvaluation = 20
	// generationSize strategies for each position are evaluated in parallel.
	generationSize = 8
	// randomPercent of each part of the screening draws new strategies, before the worst ones are mutated.
	randomPercent = 25
	// sustainedPercent of the screening looks for delays that a leader can keep up, by a percentile that no single stall
	// reaches. The rest also looks for stalls.
	sustainedPercent = 50
	// complexityCostPerByte, of a strategy's JSON, removes the parts that have no effect.
	complexityCostPerByte = time.Microsecond

	// minHonestMs starts an attack together with the measured commands.
	minHonestMs = 19_000
)
