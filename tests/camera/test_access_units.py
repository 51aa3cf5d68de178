"""RTP payloads, as FFmpeg returns them, are joined to whole images without waiting for the next."""

import numpy as np
import pytest

from polefuse.camera.access_units import AccessUnitAssembler

SLICE_HEADERS = {"h264": b"\x41", "hevc": b"\x02\x01"}
PARAMETER_SET_HEADERS = {"h264": b"\x67", "hevc": b"\x42\x01"}


def build_payloads(header, size_bytes, fragment_bytes=1400):
    starts = range(0, size_bytes, fragment_bytes)
    payloads = [b"x" * min(fragment_bytes, size_bytes - start) for start in starts]
    return [b"\0\0\0\1" + header + payloads[0], *payloads[1:]]


def assemble_images(codec, images):
    """Return each access unit, with the index of the image whose payload has completed it."""
    assembler = AccessUnitAssembler(codec)
    return [
        (unit, index)
        for index, payloads in enumerate(images)
        for payload in payloads
        for unit in assembler.add_payload(payload, 9000 * index, index / 10)
    ]


@pytest.mark.parametrize("codec", SLICE_HEADERS)
@pytest.mark.parametrize("slice_count", [1, 3])
@pytest.mark.parametrize("fragment_bytes", [500, 1400, 60_000])
def test_image_ends_with_its_last_payload(codec, slice_count, fragment_bytes):
    random, images = np.random.default_rng(0), []
    for index in range(200):
        sizes = random.integers(20, 3000, slice_count) + 9000 * (index % 10 == 0)
        images.append(build_payloads(PARAMETER_SET_HEADERS[codec], 20) * (index % 10 == 0))
        for size_bytes in sizes:
            images[-1] += build_payloads(SLICE_HEADERS[codec], size_bytes, fragment_bytes)
    units = assemble_images(codec, images)[:199]
    assert [unit.content for unit, _ in units] == list(map(b"".join, images[:199]))
    assert [unit.arrival_s for unit, _ in units] == [index / 10 for index in range(199)]
    assert sum(unit.pts == 9000 * index for unit, index in units) >= 190


@pytest.mark.parametrize("irregularity", ["slices", "fragments"])
def test_irregular_stream_reports_one_loss_and_then_waits_for_the_next_image(irregularity):
    regular = build_payloads(b"\x41", 3000)
    irregular = 2 * regular if irregularity == "slices" else build_payloads(b"\x41", 3000, 700)
    images = 5 * [regular] + 3 * [irregular, regular] + [regular]
    units = [unit for unit, _ in assemble_images("h264", images)]
    assert [unit.follows_loss for unit in units] == [index == 6 for index in range(11)]
    assert [unit.content for unit in units[6:]] == list(map(b"".join, images[6:11]))


def test_two_images_with_the_first_timestamp_do_not_delay_the_others():
    image = build_payloads(b"\x41", 3000)
    unit, index = assemble_images("h264", [2 * image, *5 * [image]])[-1]
    assert unit.pts == 9000 * index == 45_000
