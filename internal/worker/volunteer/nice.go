//go:build linux || darwin

package volunteer

// niceness leaves a task about a tenth of a core that another program wants. At 19 it would get a seventieth,
// and sound tasks would run past their time limits whenever the machine is busy.
const niceness = 10
