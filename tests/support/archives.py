"""Extracts the archives that the tests keep as fixtures."""

import tarfile


def extract_archive(archive_path, output_directory):
    with tarfile.open(archive_path) as archive:
        # extractall has no filter parameter before Python 3.11.4.
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(output_directory)
