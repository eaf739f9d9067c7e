package roster

import "treecast/internal/format/extension"

// retiredWindows holds the fields with which earlier releases described windows of several rounds. No roster is signed with them any more.
type retiredWindows struct{ roundCount, skipPercent uint32 }

func (windows *retiredWindows) listFields() []parameterField {
	return []parameterField{
		bindParameter(extension.Critical|4, &windows.roundCount, 0),
		bindParameter(extension.Critical|0x21, &windows.skipPercent, 0),
	}
}

// replaceTree gives the parameters of a stored roster with windows the default tree, so that an upgraded network
// needs no new roster first. They keep their timetable, because ActivationRound counts its rounds.
func (windows retiredWindows) replaceTree(parameters *Parameters) {
	if windows.roundCount != 0 && parameters.MergeLayer != 0 {
		parameters.setDefaultTree()
	}
}
