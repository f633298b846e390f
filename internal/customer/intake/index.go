package intake

import "context"

// Measure returns a group's count of documents and their size, without reading them.
func (in *Input) Measure(group int) (documents int, bytes int64) {
	rows := in.layout.rowsOf(group)
	for _, row := range rows {
		bytes += int64(in.places.at(row).size)
	}
	return len(rows), bytes
}

// Reader returns a function with which one goroutine reads groups in any order. Like All, it never gives one that has changed.
func (in *Input) Reader(ctx context.Context) func(group int) ([]Document, error) {
	reader := in.source.newReader()
	return func(group int) ([]Document, error) { return in.fetch(ctx, reader, in.layout.rowsOf(group)) }
}
