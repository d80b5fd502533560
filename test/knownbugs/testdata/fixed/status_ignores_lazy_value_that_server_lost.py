"""`status` must count a lazy value that the only server which had confirmed it has lost (lazy-values.md, "When a value is safe").

A site and the office exchange bundles, and the office confirms the site's photo. The office is restored from an earlier backup, and they exchange
bundles until the site's status says that nothing is only there. The site's disk is then retired, and the office must show the photo.
CASE_CONTROL=1 does not restore the office.
"""

import hashlib
import os
import shutil

from harness import IS_CONTROL, Node, ROOT_DIRECTORY, create_cluster, find_free_port, print_line, report_result, sync_nodes

PHOTO = hashlib.shake_128(b"photo").digest(50000)
office, site = create_cluster(2, "CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
office.stop_process(), office.start_process("--advertise", f"127.0.0.1:{find_free_port()}")
sync_nodes(site, office)
office.stop_process(), site.stop_process()


def run_checked(node: Node, *arguments: str) -> str:
    result = node.run_command(*arguments)
    if result.returncode:
        raise RuntimeError(f"{arguments} on {node.name} failed: {result.stderr}")
    return result.stdout


def carry_bundle(writer: Node, recipient: Node) -> None:
    run_checked(writer, "bundle write", recipient.name, ROOT_DIRECTORY + "/bundle")
    print_line(f"{writer.name} to {recipient.name}:", run_checked(recipient, "bundle apply", ROOT_DIRECTORY + "/bundle").strip())
    os.remove(ROOT_DIRECTORY + "/bundle")


def is_anything_only_on_site() -> bool:
    status = site.get_json("status")
    return status["unconfirmed_commit_count"] + status["unconfirmed_value_count"] > 0


run_checked(office, "backup", ROOT_DIRECTORY + "/backup")
run_checked(site, "sql", f"INSERT INTO photos VALUES (1, X'{PHOTO.hex()}')")
carry_bundle(site, office), carry_bundle(office, site)
if not IS_CONTROL:
    shutil.rmtree(office.directory), os.rename(ROOT_DIRECTORY + "/backup", office.directory)
carry_bundle(office, site)
for _ in range(4):
    if is_anything_only_on_site():
        carry_bundle(site, office), carry_bundle(office, site)
only_here = next(line for line in run_checked(site, "status").splitlines() if line.startswith("Only here"))
result = office.run_command("sql", "SELECT SHA2(image, 256) FROM photos")
print_line(result.stderr)
is_readable = hashlib.sha256(PHOTO).hexdigest() in result.stdout
report_result(is_readable or is_anything_only_on_site(), "the photo at the office, or under Only here", f"is_readable_at_office={is_readable}, {' '.join(only_here.split())}")
