package jobdir

// A Job itself has the record, the course, the keys and the locks. Each type here does one further job on its folder.
// They have no state of their own, so they cost nothing to make, and are as safe for concurrent use as the Job.

// Code is a job's function: its module and data, and the program that they make.
type Code struct{ *Job }

// Code returns the job's.
func (j *Job) Code() Code { return Code{j} }

// Contents tells what a job's groups hold: their documents' IDs, sizes, families and checksums, and which were kept here.
type Contents struct{ *Job }

// Contents returns the job's.
func (j *Job) Contents() Contents { return Contents{j} }

// A Tester tries a function on the sample that a job keeps of its input.
type Tester struct{ *Job }

// Tester returns the job's.
func (j *Job) Tester() Tester { return Tester{j} }

// Reading is how a job's input was read, to which later functions and inputs are held.
type Reading struct{ *Job }

// Reading returns the job's.
func (j *Job) Reading() Reading { return Reading{j} }

// Local has the results that this machine has computed for a job.
type Local struct{ *Job }

// Local returns the job's.
func (j *Job) Local() Local { return Local{j} }

// A Slicer settles how a job is cut into slices, and offers those to the cluster.
type Slicer struct{ *Job }

// Slicer returns the job's.
func (j *Job) Slicer() Slicer { return Slicer{j} }

// A Packer seals an input into a job's packs, and sees that an input is still the one that was sealed.
type Packer struct{ *Job }

// Packer returns the job's.
func (j *Job) Packer() Packer { return Packer{j} }

// Listing makes the record of what a job sent and kept, with which later uploads are compared.
type Listing struct{ *Job }

// Listing returns the job's.
func (j *Job) Listing() Listing { return Listing{j} }

// DepositFiles gives the files of a job's folder to its deposit.
type DepositFiles struct{ *Job }

// DepositFiles returns the job's.
func (j *Job) DepositFiles() DepositFiles { return DepositFiles{j} }
