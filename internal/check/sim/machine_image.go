package sim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// machineImage is a block-level snapshot of a volume that holds both the data directory and the shared logs.
type machineImage struct {
	directory  vfs.Image
	sharedLogs []sharedLogImage
}

type sharedLogImage struct {
	*retainedLog
	capturedMarkers []string
	image           vfs.Image
}

func (n *node) captureMachineImage() machineImage {
	captured := machineImage{directory: n.disk.CaptureImage(dataDirectory)}
	for _, s := range n.services {
		captured.sharedLogs = append(captured.sharedLogs, sharedLogImage{s.retained, slices.Clone(s.retained.markers), s.volume.CaptureImage(s.retained.path)})
	}
	return captured
}

// rollBackMachine follows a reboot. It keeps later shared logs, which the directory of image does not name.
func (n *node) rollBackMachine(image machineImage) {
	// The peers rightly take this node for a copy.
	n.echoedReport = echoedReport{}
	n.dropLogEnds()
	n.disk.RollBack(dataDirectory, image.directory)
	for _, captured := range image.sharedLogs {
		n.disk.GetServiceVolume().RollBack(captured.path, captured.image)
		if captured.markers = slices.Clone(captured.capturedMarkers); !slices.Contains(n.retainedLogs, captured.retainedLog) {
			n.retainedLogs = append(n.retainedLogs, captured.retainedLog)
		}
	}
}
