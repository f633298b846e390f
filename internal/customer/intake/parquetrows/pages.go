package parquetrows

import (
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
)

// Arrow may end a column of lists with a page that has no values, and the library panics once it has read past such a page.
// So a page that panics is left out. That loses nothing if the others have all of the column's values, and otherwise is an error.

func rowsOf(group parquet.RowGroup) parquet.RowReadSeekCloser {
	var chunks []parquet.ColumnChunk
	for _, chunk := range group.ColumnChunks() {
		chunks = append(chunks, countedChunk{chunk})
	}
	return parquet.NewColumnChunkRowReader(chunks)
}

type countedChunk struct{ parquet.ColumnChunk }

func (c countedChunk) Pages() parquet.Pages {
	return &countedPages{Pages: c.ColumnChunk.Pages(), left: c.NumValues()}
}

type countedPages struct {
	parquet.Pages
	left int64
}

func (p *countedPages) ReadPage() (parquet.Page, error) {
	page, err := p.readUnlessEmpty()
	if page == nil && err == nil {
		page, err = p.Pages.ReadPage()
	}
	if err == nil {
		p.left -= page.NumValues()
	} else if errors.Is(err, io.EOF) && p.left > 0 {
		err = fmt.Errorf("a column lacks %d values", p.left)
	}
	return page, err
}

func (p *countedPages) readUnlessEmpty() (parquet.Page, error) {
	defer func() { _ = recover() }()
	return p.Pages.ReadPage()
}
