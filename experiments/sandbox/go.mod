module capline/experiments/sandbox

go 1.26.8

require (
	capline v0.0.0
	golang.org/x/sys v0.51.0
)

require github.com/tetratelabs/wazero v1.12.0 // indirect

replace capline => ../..
