# Spot machines, beside the cluster of kubernetes.yaml. They have no vote, so they need no lasting disk and no witness.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: hopstep-spot
spec:
  replicas: 5
  selector:
    matchLabels: { app: hopstep-spot }
  template:
    metadata:
      labels: { app: hopstep-spot }
    spec:
      # Add your provider's node selector and toleration for spot machines.
      # Longer than the node's --drain-for, and within the provider's notice.
      terminationGracePeriodSeconds: 25
      automountServiceAccountToken: false
      shareProcessNamespace: true
      securityContext:
        runAsNonRoot: true
        fsGroup: 7411
      containers:
        - name: node
          image: hopstep
          command: [sh, -ec]
          args:
            - |
              install -m 600 /etc/hopstep/node.pem /run/hopstep/node.pem
              exec hopstep node --no-vote --name "$POD" --workers "$CORES" --drain-for 20s \
                --cluster /etc/hopstep/cluster.json --credential /run/hopstep/node.pem \
                --data-dir /var/lib/hopstep/node --metrics 0.0.0.0:9411 \
                --listen 0.0.0.0:7411 --advertise "$POD_IP:7411"
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: CORES
              valueFrom: { resourceFieldRef: { resource: requests.cpu } }
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          ports:
            - { name: node, containerPort: 7411 }
            - { name: metrics, containerPort: 9411 }
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
            periodSeconds: 2
          livenessProbe:
            httpGet: { path: /healthz, port: metrics }
            timeoutSeconds: 5
            failureThreshold: 6
          volumeMounts:
            - { name: data, mountPath: /var/lib/hopstep }
            - { name: secret, mountPath: /etc/hopstep, readOnly: true }
            - { name: private, mountPath: /run/hopstep }
      volumes:
        - name: data
          emptyDir: {}
        - name: secret
          secret: { secretName: hopstep, defaultMode: 0440 }
        - name: private
          emptyDir: { medium: Memory }
