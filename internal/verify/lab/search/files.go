package search

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/adversary"
)

func getStrategyPath(directory string, faulty int) string {
	return filepath.Join(directory, fmt.Sprintf("manager-%d.json", faulty))
}

// LoadFindings reads the strategy for each position from directory.
func LoadFindings(directory string) (findings []Finding, err error) {
	for faulty := range certificate.ManagerCount {
		strategy, err := adversary.LoadStrategy(getStrategyPath(directory, faulty))
		if err != nil {
			return nil, err
		}
		findings = append(findings, Finding{Faulty: faulty, Strategy: *strategy})
	}
	return findings, nil
}

// SaveFindings writes the files that LoadFindings reads.
func SaveFindings(directory string, findings []Finding) error {
	err := os.MkdirAll(directory, 0o755)
	for index := 0; index < len(findings) && err == nil; index++ {
		err = findings[index].Strategy.Save(getStrategyPath(directory, findings[index].Faulty))
	}
	return err
}
