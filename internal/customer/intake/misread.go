package intake

import "context"

// Misread reads the input again as release 7781b03 did, where that differs in texts, IDs and families of 0. A job is bound to the bytes that it
// was made for, so only this carries on one that it began. The result is closed with in.
func (in *Input) Misread(ctx context.Context) (*Input, error) {
	options := in.source.options
	if options.misreads {
		return in, nil
	}
	options.misreads = true
	return in.readAgain(ctx, options)
}

func (in *Input) readAgain(ctx context.Context, options Options) (*Input, error) {
	s := in.source
	options.Progress = nil
	again, err := scanFrom(ctx, s.path, s.pipeAgain(), options)
	if err == nil {
		s.again = append(s.again, again.source)
	}
	return again, err
}

// hadControls matches UTF-8 that release 7781b03 took for another encoding.
func hadControls(content []byte) bool {
	return countRunes(headOf(content), func(r rune) bool { return isControl(r) && r != '\x1a' }) > 0
}

// Unlike counts the rows that have another ID or text in another reading.
func (in *Input) Unlike(other *Input) (rows int) {
	for row := range in.Rows() {
		if row >= other.Rows() || in.places.at(row).checksum != other.places.at(row).checksum {
			rows++
		}
	}
	return rows
}
