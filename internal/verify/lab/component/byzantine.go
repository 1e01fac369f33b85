package component

import (
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// attachFaulty lets the newest byzantine fault in force control the manager of config.
// A manager that no fault can make a faulty manager runs without the wrapper.
func (m *managerComponent) attachFaulty(config *manager.Config) (err error) {
	if !m.Plan.MayBeFaulty[m.options.Index] && len(m.Faults) == 0 {
		return nil
	}
	operators := make([]byzantine.Operator, len(m.Plan.Operators))
	for index, name := range m.Plan.Operators {
		operators[index] = byzantine.Operator{Key: m.Plan.DeriveOperatorKey(name), Region: m.Plan.OperatorRegions[name]}
	}
	if m.faulty, err = byzantine.New(byzantine.Config{
		Network: config.Network, KeyDirectory: config.KeyDirectory, Operators: operators,
		RecordColludingCommand: func(id certificate.Hash) { m.History.Append(history.Record{ColludingCommand: history.NewID(id[:])}) },
	}); err != nil {
		return err
	}
	config.Network, config.Now, config.EditReport = m.faulty.Network(), m.faulty.Now, m.faulty.EditReport
	config.InterceptStream = m.faulty.InterceptStream
	m.Watch(func(c *Conditions) {
		var behavior byzantine.Behavior
		isMember := !m.IsSupervised || c.Members[m.options.Index] == m.options.Number
		for _, fault := range c.Faults {
			if isMember && fault.Action == trace.ActionByzantine && fault.Target == trace.NewManagerTarget(m.options.Index) {
				behavior = byzantine.Behavior{Name: fault.Behavior, Delay: fault.Delay()}
				if fault.Strategy != nil {
					behavior.Strategy = *fault.Strategy
				}
				if fault.Victim != "" {
					behavior.TargetKey, _ = m.Plan.ResolveCensorTarget(fault.Victim)
				}
			}
		}
		if err := m.faulty.SetBehavior(behavior); err != nil {
			m.History.Append(history.Record{Failure: err.Error()})
		}
	})
	return nil
}

// listActionCounters returns how often the faulty manager has taken each of its actions.
func (m *managerComponent) listActionCounters() []history.Counter {
	if m.faulty == nil {
		return nil
	}
	var counters []history.Counter
	for action, count := range m.faulty.GetCounts() {
		counters = append(counters, history.Counter{Name: "lie,action=" + string(action), Value: float64(count)})
	}
	return counters
}
