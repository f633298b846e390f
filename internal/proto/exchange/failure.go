package exchange

// A Failure says why an attempt gave no result. It is a code and not text, so that it cannot carry a document out.
type Failure uint8

// The failures. Machines report all but Disagreed, which only the ledger concludes.
const (
	NoFailure Failure = iota
	Crashed
	TimeLimit
	MemoryLimit
	ResultTooLarge
	BadOutput
	BadInput
	// Disowned gives a task back untried, as a machine does when it leaves or has a fault of its own.
	Disowned
	Disagreed
	// NoRoom gives a task back untried, because this machine lacks the memory for it.
	NoRoom
	// FailureKinds is the number of codes.
	FailureKinds
)

// TooLong is no code of a report. It marks, within a result, a document that its function declined for its length.
// It is the last code that a result has room for.
const TooLong Failure = 15

var failureWords = [FailureKinds]string{
	NoFailure:      "no failure",
	Crashed:        "the function crashed or returned an error",
	TimeLimit:      "the function ran past its time limit",
	MemoryLimit:    "the function ran past its memory limit",
	ResultTooLarge: "the function's result was too large",
	BadOutput:      "the function's output was malformed",
	BadInput:       "the input could not be decoded",
	Disowned:       "machines took the task and never finished it, or could not get its input (placers' logs name a damaged pack)",
	Disagreed:      "owners disagree on the result, so the function may not be deterministic",
	NoRoom:         "machines lacked the memory for the task (see --function-memory)",
}

// Untried reports whether the task was given back without being run.
func (f Failure) Untried() bool { return f == Disowned || f == NoRoom }

func (f Failure) String() string {
	if f == TooLong {
		return `too long: the function cannot read all of it (for a model, set "long" or "max_windows")`
	} else if f >= FailureKinds {
		return "unknown failure"
	}
	return failureWords[f]
}
