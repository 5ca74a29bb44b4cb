package sim

import "github.com/bellhaven-pay/leasekv/internal/sys/vfs"

// machineImage is a block-level snapshot of a volume that holds both the data directory and the shared logs.
type machineImage struct {
	directory  vfs.Image
	sharedLogs []sharedLogImage
}

type sharedLogImage struct {
	path  string
	image vfs.Image
}

func (n *node) captureMachineImage() machineImage {
	captured := machineImage{directory: n.disk.CaptureImage(dataDirectory)}
	for _, s := range n.services {
		path := s.log.GetReference().Path
		captured.sharedLogs = append(captured.sharedLogs, sharedLogImage{path, s.volume.CaptureImage(path)})
	}
	return captured
}

// rollBackMachine follows a reboot. It keeps later shared logs, which the directory of image does not name.
func (n *node) rollBackMachine(image machineImage) {
	// The peers rightly take this node for a copy.
	n.echoedReport = echoedReport{}
	n.dropLogEnds()
	n.disk.RollBack(dataDirectory, image.directory)
	for _, log := range image.sharedLogs {
		n.disk.GetServiceVolume().RollBack(log.path, log.image)
	}
}
