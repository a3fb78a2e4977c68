module fenceq

go 1.22
