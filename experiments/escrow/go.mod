module capline/experiments/escrow

go 1.26.8

require capline v0.0.0

require (
	github.com/dustin/go-humanize v1.0.1 // indirect
	golang.org/x/text v0.45.0 // indirect
)

replace capline => ../..
