package jobdir

// A job's groups are shuffled in secret before they are uploaded. They are dealt in about the order of the upload,
// so without that an owner could time its requests for a custodian or a month. A group thus has two numbers:
// its place in the input, and the one that the cluster knows it by.

// InputGroup returns the place in the input of the group that the cluster knows by this number,
// as in a status, a transcript or a [SealedResult]. A number that the job does not have stays as it is.
func (j *Job) InputGroup(number uint32) uint32 {
	if j.record.Version == UnshuffledVersion || number >= j.record.Terms.Groups {
		return number
	}
	j.Shuffle()
	return j.places[number]
}

// Shuffle works out the order, which takes seconds for a large job. InputGroup does that by itself, so it is only for getting ahead.
func (j *Job) Shuffle() {
	j.shuffleOnce.Do(func() { j.places = j.Keys().Whole().Shuffle(j.record.Terms.Groups) })
}

// ClusterGroups returns the cluster's number for each place in the input.
func (j *Job) ClusterGroups() []uint32 {
	numbers := make([]uint32, j.record.Terms.Groups)
	for number := range j.record.Terms.Groups {
		numbers[j.InputGroup(number)] = number
	}
	return numbers
}

// InInputOrder collects entries that come under the cluster's numbers, to be read by their places in the input.
func (j *Job) InInputOrder(each func(put func(number uint32, entry []byte) error) error) (*sorter, error) {
	dir := ""
	if j.record.Terms.Function.Large { // The system's temporary folder is often in memory.
		dir = j.Path()
	}
	ordered, err := newSorter(dir, j.record.Terms.Groups)
	if err != nil {
		return nil, err
	}
	err = each(func(number uint32, entry []byte) error { return ordered.put(j.InputGroup(number), entry) })
	if err == nil {
		err = ordered.turn()
	}
	if err != nil {
		ordered.Discard()
		return nil, err
	}
	return ordered, nil
}
