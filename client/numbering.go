package client

// InputGroup returns the place in the input of the group that the cluster knows by a number.
func (j *Job) InputGroup(group uint32) uint32 { return group }
