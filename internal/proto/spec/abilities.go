package spec

// Abilities is a set of what some machines can do and others cannot. A job is dealt only to a machine that has named
// all those that it needs.
type Abilities uint32

// The abilities. Jobs are stored with these numbers, and machines send their names.
const (
	// Tensors is the operations of package tensor, with vector instructions that passed their test.
	Tensors Abilities = 1 << iota
	// Declines is a module's way to say that a document is too long for it, where it declares "declines".
	Declines
	// Workspace is the operations of package workspace, with instructions that passed their test.
	Workspace
	// Fits is the formats Fitted and FittedOneByOne.
	Fits

	AllAbilities Abilities = 1<<iota - 1
)

// AbilityNames has the name of each, by its bit.
var AbilityNames = [...]string{"capline_tensor_1", "declines", "capline_tensor_2", "fitted"}
