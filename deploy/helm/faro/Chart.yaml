apiVersion: v2
name: faro
description: A push-based remote shuffle service with fast rolling upgrades.
type: application
version: 0.3.0
