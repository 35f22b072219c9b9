"""A link to a cluster file works as the file does."""

from support import run_hopstep


def test_its_credential_is_beside_the_real_file(shared_cluster, tmp_path):
    (link := tmp_path / "cluster.json").symlink_to(shared_cluster.file)
    assert "n0" in run_hopstep("status", cluster=link).stdout
