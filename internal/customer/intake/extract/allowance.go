package extract

// An Allowance is the memory and the work that one file may take, with all that it carries. A step of work is about what it takes to unpack a byte.
// A clock would give other rows on a busy machine, and a repeated submit would then not find its job.
type Allowance struct {
	// Cancelled, if set, is closed once nobody waits for the file. Only a PDF can take long enough for that to matter.
	Cancelled <-chan struct{}
	// The reading in hand may spend what is left above reserved.
	left, reserved int64
	held           int
}

// RowSteps is the work of giving a row to a file within another, which bounds their number.
const RowSteps = 32 << 10

// AllowanceFor returns that of a file of some size.
func AllowanceFor(bytes int) *Allowance {
	const least, perByte, most = 64 << 20, 2000, 8 << 30
	return &Allowance{left: min(least+perByte*int64(bytes), most)}
}

// Spend gives up on the file once its allowance has gone.
func (a *Allowance) Spend(steps int) {
	a.left -= int64(steps)
	if a.left < a.reserved {
		a.left = a.reserved
		GiveUp(TooSlow)
	}
}

// SpendRest takes all but a little of what is left, so that the file can afford only a few more readings like this one.
func (a *Allowance) SpendRest() { a.left = min(a.left/16, 64<<20) }

// mostHeld is the bytes of text, attachments and objects that a file may give.
const mostHeld = 384 << 20

// Hold takes bytes that are kept while the file is read, or gives some back.
func (a *Allowance) Hold(bytes int) {
	a.held += bytes
	if a.held > mostHeld {
		GiveUp(TooMuch)
	}
}

// Run is [Guard] for a file, or for one that it carries. Each may spend half of what is left, so that a bomb leaves some for the attachments after it.
func (a *Allowance) Run(read func() Result) Result {
	before := a.held
	a.reserved = a.left / 2
	result := Guard(read)
	a.held = before + len(result.Text)
	for _, attachment := range result.Attachments {
		a.held += len(attachment.Content)
	}
	if a.held > mostHeld {
		a.held, result = before, Result{Unreadable: TooMuch}
	}
	return result
}

type reason string

// GiveUp ends the reading that [Guard] began, from any depth.
func GiveUp(why string) { panic(reason(why)) }

// Check gives up on a file in which a library has found a fault.
func Check(err error) {
	if err != nil {
		GiveUp(Damaged)
	}
}

// Guard runs an extractor. Files come from anyone, and a fault in one must not cost the others their rows.
// So an extractor may follow a file's offsets unchecked: one that leads outside it makes the file damaged.
func Guard(read func() Result) (result Result) {
	defer func() {
		switch fault := recover().(type) {
		case nil:
		case reason:
			result = Result{Unreadable: string(fault)}
		default:
			result = Result{Unreadable: Damaged}
		}
	}()
	return read()
}
