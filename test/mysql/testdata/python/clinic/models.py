"""The models that the last migration describes."""
from django.db import models


class Patient(models.Model):
    full_name = models.CharField(max_length=100, unique=True)
    details = models.JSONField(default=dict)
    is_active = models.BooleanField(default=True)


class Visit(models.Model):
    patient = models.ForeignKey(Patient, on_delete=models.CASCADE, related_name="visits")
    began_at = models.DateTimeField()
    fee = models.DecimalField(max_digits=8, decimal_places=2)

    class Meta:
        indexes = [models.Index(fields=["began_at"], name="visit_time")]
        constraints = [models.CheckConstraint(check=models.Q(fee__gte=0), name="fee_sign")]
        unique_together = [("patient", "began_at")]
