package clustersim

import "slices"

// focusFactor multiplies the weight of each action that a run focuses on.
const focusFactor = 30

// action is a fault or a command, with its relative frequency. It reports whether it was applicable.
type action struct {
	name   string
	weight int
	run    func() bool
}

// weighIf returns 0 for an action that the settings exclude.
func weighIf(isIncluded bool, weight int) int {
	if isIncluded {
		return weight
	}
	return 0
}

// getWeight makes some actions frequent throughout a run, so that they overlap each other.
func (r *run) getWeight(a action) int {
	if slices.Contains(r.focus, a.name) {
		return focusFactor * a.weight
	}
	if r.weightFactors[a.name] == 0 {
		r.weightFactors[a.name] = drawElement(r.random, 1, 1, 1, 2, 2, 10)
	}
	return r.weightFactors[a.name] * a.weight
}

// runAction runs one of actions, and counts it as a path.
func (r *run) runAction(kind string, actions []action) {
	totalWeight := 0
	for _, a := range actions {
		totalWeight += r.getWeight(a)
	}
	position := r.random.IntN(totalWeight)
	for _, a := range actions {
		if position -= r.getWeight(a); position < 0 {
			if a.run() {
				r.countPath(kind + "/" + a.name)
			}
			return
		}
	}
}
