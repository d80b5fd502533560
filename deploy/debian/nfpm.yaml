# `make release` runs nfpm on this file, in the directory of a platform's archive.
name: meshdb
arch: ${PACKAGE_ARCHITECTURE}
version: ${PACKAGE_VERSION}
version_schema: none
section: database
maintainer: meshdb <root@localhost>
description: Peer-to-peer SQL database whose changes sync, merge and can be undone
depends: [passwd]
contents:
  - {src: meshdb, dst: /usr/bin/meshdb}
  - {src: deploy/meshdb.service, dst: /lib/systemd/system/meshdb.service}
  - {src: deploy/meshdb.toml, dst: /etc/meshdb/meshdb.toml, type: config}
  - {src: "*.md", dst: /usr/share/doc/meshdb/}
  - {src: docs, dst: /usr/share/doc/meshdb/docs, type: tree}
scripts:
  postinstall: deploy/debian/postinst.sh
  preremove: deploy/debian/prerm.sh
  postremove: deploy/debian/postrm.sh
