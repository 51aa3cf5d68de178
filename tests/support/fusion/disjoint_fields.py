"""Two poles whose declared fields meet at a border."""

from tests.support.pole.detectors import Detector, DetectorCluster
from tests.support.sector_cluster import Cluster


class BorderCluster(DetectorCluster):
    """One pole sees x_m >= 0, and another x_m <= 0. Each displaces its objects by error_m."""

    read_outcome = Cluster.read_outcome

    def __init__(self, scene, error_m=0.0):
        def create_detector(sign):
            def list_users(time_s):
                return [
                    user._replace(position_m=user.position_m + sign * error_m)
                    for user in scene(time_s)
                    if sign * user.position_m.real >= 0
                ]

            corners_m = (-45j, sign * 45 - 45j, sign * 45 + 45j, 45j)
            return Detector(list_users, field_of_view_m=corners_m)

        super().__init__([[create_detector(1)], [create_detector(-1)]])

    def list_object_counts(self):
        return {int((item.objects.scores >= 0.5).sum()) for item in self.run_frames(100)}
