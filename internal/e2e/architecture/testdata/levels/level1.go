package levels

type level1Planner struct{ *planner }

func (level1Planner) countSteps() int { return 1 }

func (p *planner) isLevel1() bool { return p.featureLevel <= 1 }

func (p *planner) getRules() plannerRules {
	if p.isLevel1() {
		return level1Planner{p}
	}
	return p
}
