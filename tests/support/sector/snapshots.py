"""Shared helpers for the tests of snapshots."""

from tests.support.sector_cluster import list_fused_poles, start_cluster

NODES = (0, 1, 2)


def restart_nodes(cluster, nodes=NODES, reboots_poles=False):
    """Stop all nodes for 4 s, start nodes, and return the frames in between."""
    first_frame = cluster.frame + 1
    cluster.replicas.clear()
    cluster.run_frames(40)
    frames = range(first_frame, cluster.frame - 8)
    for pole in cluster.agents if reboots_poles else ():
        cluster.boot_pole(pole)
    for node in nodes:
        cluster.start_replica(node, disk=cluster.disks[node])
    assert list_fused_poles(cluster.run_frames(60)[-10:]) == set(cluster.agents)
    return frames


def roll_back_nodes(served_frame_count, keeps_host_records=True, drops_grants=False, **options):
    """Return the statuses of the frames that were delivered after the snapshots."""
    cluster = start_cluster()
    saved_frames = set(cluster.outcomes)
    snapshots = [
        (disk, disk.take_snapshot(), disk.read_host_record()) for disk in cluster.disks.values()
    ]
    first_frame = cluster.frame + 1
    filter_downlink = cluster.filter_downlink
    if drops_grants:
        cluster.filter_downlink = lambda _: None
    cluster.run_frames(served_frame_count)
    cluster.filter_downlink = filter_downlink
    frames = [frame for frame in cluster.outcomes if frame >= first_frame]
    for disk, files, host_record in snapshots:
        disk.roll_back_volume(files)
        disk.write_host_record(host_record if keeps_host_records else b"")
    restart_nodes(cluster, **options)
    cluster.run_frames(200)
    for answer in cluster.read_frames(saved_frames):
        assert answer.outcomes == [cluster.outcomes[answer.first_frame]]
    return {answer.status for answer in cluster.read_frames(frames)}
