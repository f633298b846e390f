module capline/experiments/escrow

go 1.26.8

require capline v0.0.0

replace capline => ../..
