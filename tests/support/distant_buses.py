"""A recording of buses that come from far beyond the default range."""

HEADWAY_S, SPEED_M_S, BUS_COUNT = 16, 14, 30


def write_recording(directory):
    """One pole sees a bus every HEADWAY_S, from 175 m south to 35 m north."""
    directory.mkdir()
    (directory / "poles.csv").write_text("pole,intersection,x_m,y_m,heading_rad\n0,0,9,9,0\n")
    lines = ["time_s,pole,x_m,y_m,score,class"]
    for step in range(10 * HEADWAY_S * BUS_COUNT):
        y_m = SPEED_M_S * (step / 10 % HEADWAY_S) - 175
        lines.append(f"{step / 10},0," + (f"-6,{y_m - 9:.2f},0.95,bus" if y_m < 35 else ",,,"))
    (directory / "detections.csv").write_text("\n".join(lines))
