apiVersion: v2
name: kiteline
description: One cell of Kiteline, a live co-hosting service. See docs/operations/deploying.md.
version: 0.1.0
kubeVersion: ">=1.27.0-0"
