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

// LoadFindings reads every strategy in directory. The name of a file starts with "manager-" and its position.
func LoadFindings(directory string) (findings []Finding, err error) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.json"))
	if err != nil || len(paths) == 0 {
		return nil, fmt.Errorf("directory %s has no file manager-N*.json", directory)
	}
	for _, path := range paths {
		found := Finding{Name: filepath.Base(path)}
		_, err := fmt.Sscanf(found.Name, "manager-%d", &found.Faulty)
		if err != nil || found.Faulty < 0 || found.Faulty >= certificate.ManagerCount {
			return nil, fmt.Errorf("the name of %s does not start with manager-0 to manager-3", path)
		}
		strategy, err := adversary.LoadStrategy(path)
		if err != nil {
			return nil, err
		}
		found.Strategy = *strategy
		findings = append(findings, found)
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
