// Package plan creates and reads the prepared directory, which is all that the components of a run share.
// It holds the private keys of a test cluster.
package plan

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/manager/dispatcher"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

const (
	formatVersion    = 1
	planFile         = "plan.json"
	traceFile        = "trace.jsonl.gz"
	clusterDirectory = "cluster"
)

// Options holds the choices that all components of a run must agree on.
type Options struct {
	// ManagerAddresses holds the addresses of the first four managers, then those of the spare managers
	// that can replace them. A manager's position here is its number.
	ManagerAddresses []string `json:"manager_addresses"`
	// ConcentratorAddresses may be empty. A concentrator's position here is its number. See GetConcentratorOwner.
	ConcentratorAddresses []string `json:"concentrator_addresses,omitempty"`
	// AgentCount, if not 0, is the number of workers with an agent. The others are synthetic.
	AgentCount int `json:"agent_count,omitempty"`
	// ClockAddress is the UDP address at which the primary replay serves the reference time.
	// It is empty if all components run on one machine.
	ClockAddress string `json:"clock_address,omitempty"`
	// AddDelay makes the components add the trace's round trips to their connections.
	AddDelay bool `json:"add_delay"`
	// UsesPackets is set if the supervisor delays and partitions the packets between the components.
	UsesPackets bool `json:"uses_packets,omitempty"`
	// RecordsPhases makes the components write history.Milestone records. It is off by default, because they then decode
	// most messages twice. See journal/where-the-time-goes.md.
	RecordsPhases bool `json:"records_phases,omitempty"`
}

// Plan describes a run.
type Plan struct {
	Version int `json:"version"`
	Options
	// Seed derives the keys of the workers and operators.
	Seed  certificate.Hash   `json:"seed"`
	Fleet trace.Fleet        `json:"fleet"`
	Trust *certificate.Trust `json:"trust"`
	// Operators lists those that send commands, the busiest first.
	Operators []string `json:"operators"`
	// OperatorRegions holds the index in Fleet.Regions from which each operator sends its last command.
	OperatorRegions map[string]int `json:"operator_regions,omitempty"`
	// BlocksLinks is set if a fault of the trace needs connections that can be blocked.
	BlocksLinks bool `json:"blocks_links"`
	// MayBeFaulty is set for each manager index that a byzantine fault of the trace can affect.
	MayBeFaulty [certificate.ManagerCount]bool `json:"may_lie"`

	Directory string `json:"-"`
}

// Prepare creates a cluster for workload in directory.
func Prepare(directory string, workload *trace.Trace, options Options) (*Plan, error) {
	if len(options.ManagerAddresses) < certificate.ManagerCount {
		return nil, fmt.Errorf("got %d manager addresses, expected at least %d", len(options.ManagerAddresses), certificate.ManagerCount)
	}
	p := &Plan{Version: formatVersion, Fleet: workload.Fleet, Operators: workload.ListOperators(), Directory: directory}
	rand.Read(p.Seed[:])
	p.OperatorRegions = map[string]int{}
	for _, event := range workload.Events {
		if event.IsCommand() {
			p.OperatorRegions[event.Operator] = slices.Index(p.Fleet.Regions, event.Region)
		}
	}
	cluster, err := bootstrap.CreateLocalCluster(filepath.Join(directory, clusterDirectory), [certificate.ManagerCount]string(options.ManagerAddresses))
	if err != nil {
		return nil, err
	}
	p.Trust = cluster.Trust
	for number := certificate.ManagerCount; number < len(options.ManagerAddresses); number++ {
		keyDirectory, dataDirectory := p.getSpareDirectories(number)
		if _, err := bootstrap.CreateManagerKeys(keyDirectory, GetManagerName(number), options.ManagerAddresses[number]); err != nil {
			return nil, err
		}
		if err := bootstrap.InitializeLearner(keyDirectory, dataDirectory, p.Trust); err != nil {
			return nil, err
		}
	}
	return p, p.save(workload, options)
}

// PrepareWithExecutable is Prepare for components that executable, the quorate-lab of another release, will run. That
// program creates the cluster, so the keys and logs have its formats.
func PrepareWithExecutable(executable, directory string, workload *trace.Trace, options Options) (*Plan, error) {
	// The prepare command refuses faults, which only a supervisor injects.
	faultless, err := trace.New(workload.Fleet, slices.DeleteFunc(slices.Clone(workload.Events), func(event trace.Event) bool { return event.IsFault() }))
	if err != nil {
		return nil, err
	}
	tracePath := filepath.Join(directory, traceFile)
	if err := cmp.Or(os.MkdirAll(directory, 0o700), faultless.Save(tracePath)); err != nil {
		return nil, err
	}
	command := exec.Command(executable, "prepare", tracePath, "--plan", directory, "--managers", strings.Join(options.ManagerAddresses, ","), "--clock=")
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s prepare: %w: %q", executable, err, output)
	}
	p, err := Load(directory)
	if err != nil {
		return nil, err
	}
	return p, p.save(workload, options)
}

func (p *Plan) save(workload *trace.Trace, options Options) error {
	if err := checkSyntheticWorkers(workload, options); err != nil {
		return err
	}
	faults := workload.ListFaults()
	p.Options = options
	p.BlocksLinks = slices.ContainsFunc(faults, func(event trace.Event) bool {
		if event.Action == trace.ActionPartition {
			// A packet network cuts off whole hosts, and agents share one.
			return !options.UsesPackets || strings.HasPrefix(string(event.Target), "workers:")
		}
		return event.Action == trace.ActionPause && !event.Target.ResolveView(0).IsSingleManager()
	})
	for index := range p.MayBeFaulty {
		p.MayBeFaulty[index] = slices.ContainsFunc(faults, func(event trace.Event) bool {
			return event.Action == trace.ActionByzantine && event.Target.MaySelectManager(index)
		})
	}
	if err := workload.Save(filepath.Join(p.Directory, traceFile)); err != nil {
		return err
	}
	return trace.WriteLines(filepath.Join(p.Directory, planFile), func(encoder *json.Encoder) error { return encoder.Encode(p) })
}

// Load reads what Prepare wrote to directory.
func Load(directory string) (*Plan, error) {
	path := filepath.Join(directory, planFile)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	p := &Plan{Directory: directory}
	if err := json.Unmarshal(encoded, p); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if p.Version != formatVersion || p.Trust == nil {
		return nil, fmt.Errorf("%s is not a plan of format version %d", path, formatVersion)
	}
	if _, err := trace.New(p.Fleet, nil); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

// LoadTrace reads the plan's workload.
func (p *Plan) LoadTrace() (*trace.Trace, error) {
	return trace.Load(filepath.Join(p.Directory, traceFile))
}

// OpenCluster returns the administrator's identity and the first managers' initial directories.
func (p *Plan) OpenCluster() (*bootstrap.LocalCluster, error) {
	return bootstrap.OpenLocalCluster(filepath.Join(p.Directory, clusterDirectory))
}

// GetManagerName returns the name of manager number.
func GetManagerName(number int) string { return bootstrap.GetLocalManagerName(number) }

// GetManagerDirectories returns the initial keys and data of manager number, which a component copies before it starts.
func (p *Plan) GetManagerDirectories(number int) (keyDirectory, dataDirectory string, err error) {
	if number < 0 || number >= len(p.ManagerAddresses) {
		return "", "", fmt.Errorf("the manager number is %d, expected 0 to %d", number, len(p.ManagerAddresses)-1)
	}
	if number >= certificate.ManagerCount {
		keyDirectory, dataDirectory = p.getSpareDirectories(number)
		return keyDirectory, dataDirectory, nil
	}
	cluster, err := p.OpenCluster()
	if err != nil {
		return "", "", err
	}
	return cluster.KeyDirectories[number], cluster.DataDirectories[number], nil
}

func (p *Plan) getSpareDirectories(number int) (keyDirectory, dataDirectory string) {
	parent := filepath.Join(p.Directory, "spares", GetManagerName(number))
	return filepath.Join(parent, "keys"), filepath.Join(parent, "data")
}

// DeriveWorkerKey returns the key of the worker called name.
func (p *Plan) DeriveWorkerKey(name string) *certificate.PrivateKey {
	return certificate.NewKeyFromSeed(certificate.HashTagged("quorate-lab/worker-key/v1", p.Seed[:], []byte(name)))
}

// GetConcentratorOwner returns the number of the manager that owns concentrator number. The first four take turns.
func GetConcentratorOwner(number int) int { return number % certificate.ManagerCount }

// DeriveConcentratorKey returns the key of concentrator number.
func (p *Plan) DeriveConcentratorKey(number int) *certificate.PrivateKey {
	return certificate.NewKeyFromSeed(certificate.HashTagged("quorate-lab/concentrator-key/v1", p.Seed[:], []byte(strconv.Itoa(number))))
}

// ListConcentratorAddresses returns the addresses of the concentrators of manager managerNumber, without those of synthetic fleets.
func (p *Plan) ListConcentratorAddresses(managerNumber int) []string {
	return lo.Filter(p.ConcentratorAddresses, func(_ string, number int) bool { return GetConcentratorOwner(number) == managerNumber })
}

// ListConcentrators returns the concentrators of manager managerNumber.
func (p *Plan) ListConcentrators(managerNumber int) (concentrators []dispatcher.Concentrator) {
	for number, address := range p.ConcentratorAddresses {
		if GetConcentratorOwner(number) == managerNumber {
			key := p.DeriveConcentratorKey(number).Public()
			concentrators = append(concentrators, dispatcher.Concentrator{Address: address, Key: key})
		}
	}
	if len(concentrators) == 0 {
		return nil
	}
	// A synthetic fleet accepts no connection, so the agents that are referred to it get the address of a real concentrator.
	realCount := len(concentrators)
	for number := range p.ListSyntheticFleets() {
		key := p.DeriveSyntheticKey(number, managerNumber).Public()
		concentrators = append(concentrators, dispatcher.Concentrator{Address: concentrators[number%realCount].Address, Key: key})
	}
	return concentrators
}

// DeriveOperatorKey returns the key of the operator called name.
func (p *Plan) DeriveOperatorKey(name string) *certificate.PrivateKey {
	return certificate.NewKeyFromSeed(certificate.HashTagged("quorate-lab/operator-key/v1", p.Seed[:], []byte(name)))
}

// ResolveCensorTarget returns the key that target stands for. It is an operator of the trace, or the public key of a client
// from outside it. isKnown is false for any other name, whose key signs nothing.
func (p *Plan) ResolveCensorTarget(target string) (key certificate.PublicKey, isKnown bool) {
	isOperator := slices.Contains(p.Operators, target)
	if !isOperator && key.UnmarshalText([]byte(target)) == nil {
		return key, true
	}
	return p.DeriveOperatorKey(target).Public(), isOperator
}
