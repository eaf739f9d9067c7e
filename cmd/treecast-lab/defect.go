package main

import (
	"treecast/internal/core/node"
	"treecast/internal/lab/defect"
)

// addDefect applies the named defect inside wrap. An empty name leaves wrap unchanged.
func addDefect(name string, wrap defect.Wrapper) (defect.Wrapper, error) {
	if name == "" {
		return wrap, nil
	}
	breakCore, err := defect.New(name)
	if err != nil {
		return nil, err
	}
	return func(core node.Core, config node.Config) node.Core { return wrap(breakCore(core, config), config) }, nil
}
