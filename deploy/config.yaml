# /etc/dedupvol/config.yaml. The keys are the flags of `dedupvol serve`.

# The same on every host.
data: /var/lib/dedupvol
secret-file: /etc/dedupvol/secret
tls-cert: /etc/dedupvol/tls.crt
tls-key: /etc/dedupvol/tls.key
join: [store-1.example.com:7401, store-2.example.com:7401, store-3.example.com:7401]
log-format: json

# This host's own. The certificate must cover the name in advertise-url.
listen: 192.0.2.11:7400
peer-listen: 192.0.2.11:7401
advertise-url: https://store-1.example.com:7400
zone: rack-a
# site: frankfurt # only if the cluster spans data centers

# Hard disks for large content, each mounted by /etc/fstab with noatime,nofail.
# disk: [/mnt/dedupvol/1, /mnt/dedupvol/2]

# The failure domain defaults to the host name. Set it in a container.
# host: store-1

# Longer than the load balancer needs to take a node out. Without a load balancer, this can be 0s.
shutdown-delay: 15s
