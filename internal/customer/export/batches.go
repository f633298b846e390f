package export

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"

	"capline/internal/base/inorder"
	"capline/internal/customer/results"
)

const (
	// Rows are printed in batches of about batchBytes, on as many cores as printingBytes has room for. A row takes rowBytes beside its fields.
	batchBytes, printingBytes, rowBytes = 256 << 10, 4 << 20, 256
)

// A batch is some rows, with the texts of their extras one after another, and what they are printed as.
type batch struct {
	labels  []results.Label
	extras  []string
	size    int
	text    []byte
	guarded int
}

func (b *batch) add(p *rowPrinter, label results.Label) error {
	b.labels, b.size = append(b.labels, label), b.size+rowBytes
	for _, e := range p.extras {
		b.extras = append(b.extras, e.of(label))
	}
	for _, field := range label.Fields {
		b.size += field.Size()
	}
	return p.check(label, b.extras[len(b.extras)-len(p.extras):])
}

func (b *batch) print(p rowPrinter) (err error) {
	const growth = 5 // A float32's text takes up to four times its bytes, and a batch's last row passes batchBytes.
	p.sheet.guarded, b.text = 0, slices.Grow(b.text, growth*min(b.size, batchBytes))
	extrasOf := func(row int) []string { return b.extras[row*len(p.extras):][:len(p.extras)] }
	if p.format == JSONLines {
		for i, label := range b.labels {
			b.text = jsonRow{p.rowLayout, label, extrasOf(i)}.append(b.text)
		}
		return nil
	}
	var cells []string
	text := bytes.NewBuffer(b.text)
	write := p.format.rowWriter(text)
	for i, label := range b.labels {
		if cells, err = p.appendCells(cells[:0], label, extrasOf(i)); err != nil {
			return err
		}
		write(cells)
	}
	b.text, b.guarded = text.Bytes(), p.sheet.guarded
	return nil
}

// spareBatches have been written, and keep their memory for later rows.
type spareBatches chan *batch

func (s spareBatches) keep(b *batch) {
	clear(b.labels)
	*b = batch{labels: b.labels[:0], extras: b.extras[:0], text: b.text[:0]}
	select {
	case s <- b:
	default:
	}
}

func (s spareBatches) take() *batch {
	select {
	case b := <-s:
		return b
	default:
		return new(batch)
	}
}

// writeRows writes the rows that each gives, in their order, and returns how many of their cells it guarded.
func (p *rowPrinter) writeRows(w io.Writer, each func(write func(results.Label) error) error) (guarded int, _ error) {
	spare := make(spareBatches, printingBytes/batchBytes)
	feed := func(ctx context.Context, add func(int, inorder.Work[*batch]) error) error {
		filling := spare.take()
		flush := func() error {
			full := filling
			filling = spare.take()
			return add(full.size, func(context.Context) (*batch, error) { return full, full.print(*p) })
		}
		err := each(func(label results.Label) error {
			if err := cmp.Or(ctx.Err(), filling.add(p, label)); err != nil || filling.size < batchBytes {
				return err
			}
			return flush()
		})
		if err != nil {
			return err
		}
		return flush()
	}
	for b, err := range inorder.Run(context.Background(), printingBytes, feed) {
		if err == nil {
			_, err = w.Write(b.text)
		}
		if err != nil {
			return 0, err
		}
		guarded += b.guarded
		spare.keep(b)
	}
	return guarded, nil
}
