"""Shared helpers for the tests of restored sites."""


def restart_after_blackout(cluster):
    """Reboot all poles, and start node 0 with its disk and node 1 with an empty one."""
    cluster.replicas.clear()
    cluster.run_frames(40)
    for pole in cluster.agents:
        cluster.boot_pole(pole)
    cluster.start_replica(0, disk=cluster.disks[0])
    cluster.start_replica(1)
