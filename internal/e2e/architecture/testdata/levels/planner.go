// Package levels has one line for each violation that findLevel1Violations reports.
package levels

type planner struct{ featureLevel uint32 }

type plannerRules interface{ countSteps() int }

func (p *planner) countSteps() int { return 2 }

func (p *planner) listDecisions() []bool {
	return []bool{
		p.getRules().countSteps() > 1,
		p.featureLevel < 3,
		p.isLevel1(),
		p.featureLevel >= 2,
		1 == p.featureLevel,
		p.countSteps() > 1,
	}
}
