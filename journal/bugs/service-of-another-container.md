# Nodes stored their entries in another container's volume

**Found by** a model tester that read how a node finds its machine service.

**Symptom.** Two clusters ran in mount namespaces on one network, as containers with the host's network do, with the same mount point and machine names. After a crash of the second, all of its nodes lacked their shared log.
`recover` continued from 237 of 300 acknowledged increments.

**Cause.** The name of the service's abstract socket was a hash of its directory's path. Abstract names belong to the network namespace, and paths to the mount namespace. The second cluster's nodes connected to the first one's services, which synced their entries to the wrong volume.

**Fix.** The name also covers the device and inode of the data directory. The service's own directory would not do, because it may be deleted and created again under a running service.
A check of the offered log's path would have been safe too, but would have left the second cluster without a service.

**Tests.** `TestNodeConnectsOnlyToTheServiceOfItsVolume`.
